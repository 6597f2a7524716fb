package ledger

import (
	"github.com/RoaringBitmap/roaring/v2"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Survey finds what a client must be told of a view since a modseq. If that is much it takes several steps, between which
// the view may change. Whatever does gets a higher modseq than any that has been shown, and so is still ahead of the survey.
type Survey struct {
	Since mailbox.ModSeq

	// The outcome. If Since is below the horizon, Vanished is not complete.
	Entries  []mailbox.Entry
	Unread   *roaring.Bitmap // their UIDs, in place of Entries, if they are too many
	Vanished []mailbox.UID

	restamped         mailbox.ModSeq
	changed, gone     *roaring.Bitmap
	entries, vanished point // the next of each
}

// Survey returns s with up to room more keys read, and reports whether that is the end. It then reads no more entries than most. It leaves s itself as it was.
func (l *Ledger) Survey(f *Folder, s Survey, room, most int) (_ Survey, done bool) {
	since := s.Since
	if since < f.Restamped {
		since = 0
	}
	if s.changed == nil && (since >= f.ModSeq || since >= f.recent.after) {
		d := f.recent.since(since)
		for _, v := range d.Vanished {
			s.Vanished = append(s.Vanished, v.UID)
		}
		s.Entries = f.Restamp(d.Entries)
		return s, true
	}
	if s.changed == nil || s.restamped != f.Restamped {
		start := point{modseq: since + 1}
		s = Survey{Since: s.Since, restamped: f.Restamped, changed: roaring.New(), gone: roaring.New(), entries: start, vanished: start}
	}
	s.changed, s.gone = s.changed.Clone(), s.gone.Clone()
	read := func(at point, next *point, uids *roaring.Bitmap) bool {
		if room--; room >= 0 {
			*next = point{at.modseq, at.uid + 1}
			uids.Add(uint32(at.uid))
		}
		return room >= 0
	}
	l.Pages().eachChange(f, s.entries, func(at point, _ changeKind) bool { return read(at, &s.entries, s.changed) })
	if f.vanished > 0 && s.Since >= f.Horizon {
		l.scan(l.modSeqKey(vanishedKey, f, s.vanished.modseq, s.vanished.uid), 1, func(key, _ []byte) bool { return read(pointOf(key), &s.vanished, s.gone) })
	}
	if room < 0 {
		return s, false
	}

	// A UID may have gone since we read of its change. And one that no client saw go may have been put back by a join.
	if s.Since < f.Horizon || s.changed.Intersects(s.gone) {
		present := l.Index(f)[All]
		s.changed.And(present)
		s.gone.AndNot(present)
	}
	if s.Vanished = uidsIn(s.gone); s.changed.GetCardinality() > uint64(most) {
		s.Unread = s.changed
	} else {
		s.Entries = f.Restamp(l.Find(f, uidsIn(s.changed)))
	}
	return s, true
}

func uidsIn(set *roaring.Bitmap) (uids []mailbox.UID) {
	for uid := range roaring.Values(set) {
		uids = append(uids, mailbox.UID(uid))
	}
	return uids
}
