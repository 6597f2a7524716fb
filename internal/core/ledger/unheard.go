package ledger

import (
	"math"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Our deletions that a lost disk had not stored must count as Unheard at once, before any line of an old disk's is merged.
// They may be all that the account had. So the head has their stretch of the log, and each tombstone is marked as it is read, until slices have written them all.

// Stretch is such a part of the log, with the stamp that its tombstones get. The zero value is empty.
type Stretch struct {
	after, through uint64
	stamp          mailbox.Stamp
}

// Code implements codec.Record.
func (s *Stretch) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.after)
	codec.Int(c, 2, &s.through)
	codec.Int(c, 3, &s.stamp)
}

// apply takes nil too.
func (s *Stretch) apply(m *Message) {
	if m != nil && m.Gone && m.Unheard == 0 && s.after < m.DeletionAt && m.DeletionAt <= s.through {
		m.Unheard = s.stamp
	}
}

// UnheardMarks keeps a ledger's Unmarked.
type UnheardMarks struct{ Of *Ledger }

// Set marks each deletion of ours that the peer has not stored, unless it is marked already.
func (u UnheardMarks) Set(stamp mailbox.Stamp) {
	l, s := u.Of, &u.Of.Unmarked
	if l.Stored >= l.Own {
		return
	}
	if s.stamp != stamp || s.through < l.Stored {
		u.Write(math.MaxInt)
		*s = Stretch{after: l.Stored, stamp: stamp}
	}
	s.through = l.Own
	for _, cached := range [...]map[mailbox.ID]*Message{l.messages.items, l.messages.older} {
		for _, m := range cached {
			s.apply(m)
		}
	}
}

// Write stores so many more of those marks in their tombstones. If it returns any room, none is left. That must come before a snapshot, or a trim.
func (u UnheardMarks) Write(room int) (spare int) {
	l, s := u.Of, u.Of.Unmarked
	if s == (Stretch{}) {
		return room
	}
	var deleted []mailbox.ID
	reached, made := s.through, map[mailbox.ID]bool{} // a tombstone of format 4 has no DeletionAt
	l.Log(s.after, func(ch *Change) bool {
		if ch.Own && ch.Deletes && ch.Seq <= s.through {
			made[ch.Message] = made[ch.Message] || ch.From != 0 // any other line only retells a tombstone
			if deleted = append(deleted, ch.Message); len(deleted) == room {
				reached = ch.Seq
			}
		}
		return ch.Seq < reached
	})
	Preload{l}.Each(deleted, func(m *Message) {
		if m != nil && m.Gone && (m.Unheard == s.stamp || m.Unheard == 0 && made[m.ID]) {
			m.Unheard = s.stamp
			l.messages.put(m.ID, m)
		}
	})
	if l.Unmarked.after = reached; reached == s.through {
		l.Unmarked = Stretch{}
	}
	return room - len(deleted)
}
