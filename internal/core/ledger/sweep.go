package ledger

import (
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// sweepKey begins a reminder that no record has: since, after, through, and an identity follow.
const sweepKey = 'z'

// tombstonesAtOnce is how many records one step of a sweep reads.
const tombstonesAtOnce = 1024

// A sweep is one reminder for all the tombstones of a long stretch of the log. When it is due, it goes through the account in slices.
type sweep struct {
	of             *Ledger
	since          Age
	after, through uint64 // the stretch
	next           mailbox.ID
}

func sweepOf(l *Ledger, key []byte) sweep {
	return sweep{l, Age(part(key, 0)), part(key, 1), part(key, 2), mailbox.ID(key[len(key)-len(mailbox.ID{}):])}
}

func (s sweep) remind() {
	s.of.kv.Remind(s.since, append(s.of.key(sweepKey, uint64(s.since), s.after, s.through), s.next[:]...))
}

// escapesUntilAgreed takes nil too.
func (m *Message) escapesUntilAgreed() bool { return m != nil && m.Escape != nil && !m.Escape.Lasts }

// begin drops the tombstones' escapes, which can't wait.
func (s sweep) begin(buried []mailbox.ID) {
	Preload{s.of}.Each(buried, func(m *Message) {
		if m.escapesUntilAgreed() {
			s.of.DropEscape(m)
		}
	})
	s.remind()
}

// goOn does for a slice of the tombstones what a reminder of each would.
func (s sweep) goOn(before Age) {
	messages, next, more := s.of.MessagesFrom(s.next, tombstonesAtOnce)
	for _, m := range messages {
		switch {
		case m.buried <= s.after || m.buried > s.through:
		case m.Seen > before:
			s.of.prune(m.ID, s.since)
		default:
			s.of.expireTombstone(m.ID, before)
		}
	}
	if s.next = next; more {
		s.remind()
	}
}
