package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Where the bin's second copies are: on the peer, and until that has heard of a deletion, among the Unconfirmed.

// MissBinned notes that the peer may keep deleted mail, or a body of it, that this side lacks.
// at is when it was deleted, or 0 if that may have been at any time.
func (l *Ledger) MissBinned(at int64) {
	if l.Bin.Missed == 0 {
		l.kv.ListBinBehind(true)
		l.Bin.MissedFrom = at
	}
	l.Bin.MissedFrom = min(l.Bin.MissedFrom, at)
	l.Bin.Missed++
}

// NoteBinCopied is for when the peer's bin has been read, since Bin.Missed had some value.
func (l *Ledger) NoteBinCopied(missed uint64) {
	if missed != 0 && l.Bin.Missed == missed {
		l.Bin.Missed, l.Bin.MissedFrom, l.Bin.Refilling = 0, 0, false
		l.kv.ListBinBehind(false)
	}
}

// CorrectBinned takes another server's record of a deleted message in place of ours, if that knows better. A rebuild
// bins mail as the old disk last saw it. Where neither has the deletion's stamp, the first to see it go was nearer to it.
func (l *Ledger) CorrectBinned(serial uint64, theirs Binned) {
	ours := l.Binned(serial)
	if ours == nil || ours.ID != theirs.ID || ours.Content != theirs.Content {
		return
	}
	nearer := theirs.Deleted == ours.Deleted && theirs.Date == ours.Date && theirs.At < ours.At
	if theirs.Deleted <= ours.Deleted && !nearer {
		return
	}
	l.linkHeld()
	l.newBinned = nil
	theirs.Serial, theirs.Age, theirs.Line = ours.Serial, ours.Age, ours.Line
	l.Bin.add(ours.Charge(), -1)
	l.Bin.add(theirs.Charge(), +1)
	l.set(l.key(binKey, serial), &theirs)
}

// copyBinned adds the bin's records of our deletions among a copy's lines. The newest are at its end.
func (l *Ledger) copyBinned(u *Unconfirmed) {
	wanted, fresh := map[mailbox.ID]bool{}, l.newBinned
	l.newBinned = nil
	for _, ch := range u.Lines {
		if !ch.Own || !ch.Deletes {
			continue
		}
		if m := l.Message(ch.Message); m != nil && m.Deletion != nil && m.DeletionAt == ch.Seq {
			wanted[m.ID] = true
		}
	}
	for serial := l.Bin.Last; len(wanted) > 0 && l.Bin.Messages > 0 && serial >= l.Bin.first; serial-- {
		var b *Binned
		if last := len(fresh) - 1; last >= 0 && fresh[last].Serial == serial {
			b, fresh = &fresh[last], fresh[:last]
		} else {
			b = l.Binned(serial)
		}
		if b != nil && wanted[b.ID] {
			u.Binned = append(u.Binned, *b)
			delete(wanted, b.ID)
		}
	}
	slices.Reverse(u.Binned)
}

// recoverBinned puts back what the copies have of the bin, and the damaged records didn't.
// If the peer has confirmed a deletion, the record may have expired since, unless it is held.
func (l *Ledger) recoverBinned(copies []*Unconfirmed, lines []Change) {
	type record struct {
		id mailbox.ID
		at int64
	}
	has, unconfirmed := map[record]bool{}, map[mailbox.ID]bool{}
	var copied []Binned
	for _, u := range copies {
		if slices.ContainsFunc(u.Lines, func(ch Change) bool { return ch.Vacates }) {
			copied = nil
		}
		copied = append(copied, u.Binned...)
	}
	if len(copied) == 0 {
		return
	}
	for _, b := range l.AllBinned() {
		has[record{b.ID, b.At}] = true
	}
	for _, ch := range lines {
		unconfirmed[ch.Message] = true
	}
	for _, b := range copied {
		if !has[record{b.ID, b.At}] && (unconfirmed[b.ID] || l.Bin.Held) {
			has[record{b.ID, b.At}], b.Line = true, 0
			l.PutBinned(b)
		}
	}
}
