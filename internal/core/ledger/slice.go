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
	for _, kind := range [...]byte{modSeqKey, vanishedKey} {
		left := room
		l.scan(l.modSeqKey(kind, f, since+1, 0), 1, func(key, _ []byte) bool {
			if left--; left <= 0 {
				s.Through = min(s.Through, mailbox.ModSeq(part(key, 1)))
			}
			return left > 0
		})
	}
	each := func(kind byte, visit func(key, value []byte)) {
		l.scan(l.modSeqKey(kind, f, since+1, 0), 1, func(key, value []byte) bool {
			inside := mailbox.ModSeq(part(key, 1)) <= s.Through
			if inside {
				visit(key, value)
			}
			return inside
		})
	}
	var uids []mailbox.UID
	each(modSeqKey, func(key, _ []byte) { uids = append(uids, mailbox.UID(part(key, 2))) })
	slices.Sort(uids)
	s.Entries = l.Find(f, uids)
	for i := range s.Entries {
		s.Digest += l.digest(&s.Entries[i])
	}
	var vanished []mailbox.Vanished
	each(vanishedKey, func(key, value []byte) {
		if v := (mailbox.Vanished{}); l.decode(key, value, &v) {
			vanished = append(vanished, v)
		}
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
