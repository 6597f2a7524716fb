package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Slice is the part of a view that has modseqs in some range.
type Slice struct {
	mailbox.Delta
	Through mailbox.ModSeq
	Digest  uint64 // of its entries
}

// SliceAbove returns about room of the entries and vanished UIDs above a modseq, the oldest first. It never parts those of one modseq.
func (l *Ledger) SliceAbove(f *Folder, since mailbox.ModSeq, room int) Slice {
	s := Slice{Through: f.ModSeq}
	left := room
	count := func(at point) bool {
		if left--; left <= 0 {
			s.Through = min(s.Through, at.modseq)
		}
		return left > 0
	}
	start := point{modseq: since + 1}
	l.Pages().eachChange(f, start, func(at point, kind changeKind) bool { return kind == outdated || count(at) })
	left = room
	l.scan(l.modSeqKey(vanishedKey, f, since+1, 0), 1, func(key, _ []byte) bool { return count(pointOf(key)) })

	var uids []mailbox.UID
	l.Pages().eachChange(f, start, func(at point, kind changeKind) bool {
		if at.modseq <= s.Through && kind != outdated {
			uids = append(uids, at.uid)
		}
		return at.modseq <= s.Through
	})
	slices.Sort(uids)
	s.Entries = l.Find(f, uids)
	for i := range s.Entries {
		s.Digest += l.digest(&s.Entries[i])
	}
	var vanished []mailbox.Vanished
	l.scan(l.modSeqKey(vanishedKey, f, since+1, 0), 1, func(key, value []byte) bool {
		inside := pointOf(key).modseq <= s.Through
		if v := (mailbox.Vanished{}); inside && l.decode(key, value, &v) {
			vanished = append(vanished, v)
		}
		return inside
	})
	putBack := func(v mailbox.Vanished) bool { return l.indexed(f, v.UID) }
	s.Vanished = ByUID(mailbox.Delta{Vanished: slices.DeleteFunc(vanished, putBack)}).Vanished
	return s
}

// PeekMessage is Message for a caller that reads each of many once, and changes none. It keeps nothing in memory.
func (l *Ledger) PeekMessage(id mailbox.ID) *Message {
	m, cached := l.messages.find(id)
	if !cached {
		m = l.fetchMessage(id)
	}
	return m
}

func (l *Ledger) fetchMessage(id mailbox.ID) *Message {
	key := l.messageKey(id)
	if value := l.kv.Get(key); value != nil {
		return l.decodeMessage(key, value)
	}
	return nil
}
