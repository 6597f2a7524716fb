package waits

import "sync"

// Bell wakes all who listened before it rang.
type Bell struct {
	mu   sync.Mutex
	next chan struct{} // nil if nobody listens
}

// Listen returns what the next Ring closes.
func (b *Bell) Listen() <-chan struct{} {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = make(chan struct{})
	}
	return b.next
}

// Ring never waits.
func (b *Bell) Ring() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next != nil {
		close(b.next)
		b.next = nil
	}
}
