package merge

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Emptying does the bulk of Empty ahead of it, in slices. The account stays stale meanwhile, so nobody sees its views shrink.
// Whatever ends that half way finds doubted facts, as it would after Empty. The zero value is its start.
type Emptying struct{ next mailbox.ID }

// Advance doubts so many more messages. It does nothing, and reports true, once so few are left that Empty can take them.
func (e *Emptying) Advance(a *Account, crossed uint64, room int) (ready bool) {
	l := a.Ledger
	messages, next, more := l.MessagesFrom(e.next, room)
	if !more {
		*e = Emptying{}
		return true
	}
	// The peer may yet be told of a number that was never agreed, and open sessions may have it.
	unagreed := func(p ledger.Place) bool { return p.UID >= l.Folder(p.Folder).Agreed.Next }
	unsent := a.unsent(crossed)
	for _, m := range messages {
		if !unsent[m.ID] && !slices.ContainsFunc(m.Places, unagreed) {
			l.Doubt(m)
		}
	}
	l.ForgetHeard() // or what it lacks would pass for deleted
	e.next = next
	return false
}
