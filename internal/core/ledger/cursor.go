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
	l.Pages().eachChange(f, point{}, func(at point, _ changeKind) bool {
		modseq, uid = at.modseq, at.uid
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

// pagedPerEntry is the same for entries that are named by their groups, or passed over.
const pagedPerEntry = 32

// Unagreed reads on through what a view has beyond the agreed point, and takes from room what that weighs. Unless
// room is then used up, there is no more. Entries come only after all that has vanished, so that a view which is
// built from these never has two numbers for one message. Unless groups is nil, entries that are in pages are added to that instead.
func (l *Ledger) Unagreed(f *Folder, c *Cursor, room *int, groups *[]Group) (d mailbox.Delta) {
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
	// read has one kind of key visited while there is room, and moves next past them.
	read := func(next *point, each func(from point, passed func(point) bool)) {
		if *room <= 0 || next.modseq > f.ModSeq {
			return
		}
		each(*next, func(at point) bool {
			*next = point{at.modseq, at.uid + 1}
			return *room > 0
		})
		if *room > 0 {
			*next = end
		}
	}
	if f.vanished > 0 {
		read(&c.vanished, func(from point, passed func(point) bool) {
			l.scan(l.modSeqKey(vanishedKey, f, from.modseq, from.uid), 1, func(key, value []byte) bool {
				// One that no client saw go may have been put back by a join.
				if v := (mailbox.Vanished{}); !l.indexed(f, pointOf(key).uid) && l.decode(key, value, &v) {
					if d.Vanished = append(d.Vanished, v); len(d.Vanished)%vanishedPerEntry == 1 {
						*room--
					}
				}
				return passed(pointOf(key))
			})
		})
	}
	if f.Messages == 0 && *room > 0 { // as most folders are, of those that a rebuild mentions
		c.entries = end
	}
	paged := 0
	read(&c.entries, func(from point, passed func(point) bool) {
		l.Pages().eachChange(f, from, func(at point, kind changeKind) bool {
			if kind == grouped && groups != nil {
				*groups = l.Pages().addToGroups(*groups, f, at)
			} else if kind != outdated {
				if e, ok := l.Entry(f, at.uid); ok {
					d.Entries = append(d.Entries, e)
					*room -= e.Weight()
				}
				return passed(at)
			}
			if paged++; paged%pagedPerEntry == 0 {
				*room--
			}
			return passed(at)
		})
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
