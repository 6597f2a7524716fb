package store

import "time"

// lazySync paces a sync that nobody waits for, and that is offered every second. On a disk that takes about as long for each,
// such syncs would always be in its queue, ahead of those that clients wait for. See journal/bugs/N2.
type lazySync struct{ next time.Time }

// offer runs it, unless it has lately had over a fifth of the time.
func (l *lazySync) offer(sync func()) {
	const longestRest = 4 * time.Second
	began := time.Now()
	if began.Before(l.next) {
		return
	}
	sync()
	l.next = time.Now().Add(min(4*time.Since(began), longestRest))
}
