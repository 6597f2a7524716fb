package ledger

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Cursor is how far a view's changes have been read. It goes by modseq, so whatever changes meanwhile is still ahead of it.
type Cursor struct {
	era               uint32
	vanished, entries point // the next of each
}

type point struct {
	modseq mailbox.ModSeq
	uid    mailbox.UID
}

// LastEntry returns the modseq and UID of the entry that a cursor reads last, or zeros.
func (l *Ledger) LastEntry(f *Folder) (modseq mailbox.ModSeq, uid mailbox.UID) {
	if f.Messages == 0 {
		return 0, 0
	}
	l.scan(l.modSeqKey(modSeqKey, f, 0, 0), 1, func(key, _ []byte) bool {
		modseq, uid = mailbox.ModSeq(part(key, 1)), mailbox.UID(part(key, 2))
		return true
	})
	return modseq, uid
}

// CursorAfter returns one that has read the entries up to this one, and nothing of what has vanished.
func (f *Folder) CursorAfter(modseq mailbox.ModSeq, uid mailbox.UID) Cursor {
	return Cursor{f.Era, point{modseq: f.Agreed.ModSeq + 1}, point{modseq, uid + 1}}
}

// vanishedPerEntry is how many vanished UIDs take the room of one entry.
const vanishedPerEntry = 8

// Unagreed reads on through what a view has beyond the agreed point, and takes from room what that weighs. Unless
// room is then used up, there is no more. Entries come only after all that has vanished, so that a view which is
// built from these never has two numbers for one message.
func (l *Ledger) Unagreed(f *Folder, c *Cursor, room *int) (d mailbox.Delta) {
	start, end := point{modseq: f.Agreed.ModSeq + 1}, point{modseq: f.ModSeq + 1}
	if *c == (Cursor{}) || c.era != f.Era {
		*c = Cursor{f.Era, start, start}
	}
	if since := c.entries.modseq - 1; c.entries.uid == 0 && c.vanished == c.entries && (since >= f.ModSeq || since >= f.recent.after) {
		if d = f.recent.since(since); len(d.Entries) < *room {
			for i := range d.Entries {
				*room -= d.Entries[i].Weight()
			}
			c.vanished, c.entries = end, end
			return d
		}
		d = mailbox.Delta{}
	}
	// read visits one kind of key while there is room, and moves next past them.
	read := func(kind byte, next *point, visit func(uid mailbox.UID, key, value []byte)) {
		if *room <= 0 || next.modseq > f.ModSeq {
			return
		}
		l.scan(l.modSeqKey(kind, f, next.modseq, next.uid), 1, func(key, value []byte) bool {
			*next = point{mailbox.ModSeq(part(key, 1)), mailbox.UID(part(key, 2)) + 1}
			visit(next.uid-1, key, value)
			return *room > 0
		})
		if *room > 0 {
			*next = end
		}
	}
	if f.vanished > 0 {
		read(vanishedKey, &c.vanished, func(uid mailbox.UID, key, value []byte) {
			// One that no client saw go may have been put back by a join.
			if v := (mailbox.Vanished{}); !l.indexed(f, uid) && l.decode(key, value, &v) {
				if d.Vanished = append(d.Vanished, v); len(d.Vanished)%vanishedPerEntry == 1 {
					*room--
				}
			}
		})
	}
	if f.Messages == 0 && *room > 0 { // as most folders are, of those that a rebuild mentions
		c.entries = end
	}
	read(modSeqKey, &c.entries, func(uid mailbox.UID, _, _ []byte) {
		if e, ok := l.Entry(f, uid); ok {
			d.Entries = append(d.Entries, e)
			*room -= e.Weight()
		}
	})
	return ByUID(d)
}

// ByUID puts in order changes that were gathered by modseq. A UID may have been announced as vanished twice; the later time counts.
func ByUID(d mailbox.Delta) mailbox.Delta {
	slices.SortFunc(d.Entries, func(a, b mailbox.Entry) int { return cmp.Compare(a.UID, b.UID) })
	slices.SortFunc(d.Vanished, func(a, b mailbox.Vanished) int {
		return cmp.Or(cmp.Compare(a.UID, b.UID), cmp.Compare(b.ModSeq, a.ModSeq))
	})
	d.Vanished = slices.CompactFunc(d.Vanished, func(a, b mailbox.Vanished) bool { return a.UID == b.UID })
	return d
}
