package body

import (
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Loans keeps bodies from collection for a while, for another machine that is about to ask for them. The zero value has none.
type Loans struct {
	mu        sync.Mutex
	out       map[*time.Timer][]*Pin
	suspended int
}

// Lend pins those of some bodies that a store has.
func (l *Loans) Lend(from *Store, ids []mailbox.ContentID, while time.Duration) {
	const most = 64 // a follower has two at a time
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.suspended > 0 || len(l.out) >= most {
		return
	}
	if l.out == nil {
		l.out = map[*time.Timer][]*Pin{}
	}
	var end *time.Timer
	end = time.AfterFunc(while, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		ReleaseAll(l.out[end])
		delete(l.out, end)
	})
	l.out[end] = from.PinAll(ids)
}

// Suspend ends them all, and allows none until resume is called. A Scour takes a pinned body for live mail.
func (l *Loans) Suspend() (resume func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.suspended++
	for _, pins := range l.out {
		ReleaseAll(pins)
	}
	clear(l.out)
	return func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.suspended--
	}
}
