package turns

import (
	"sync"
	"time"
)

// A Line lets a crowd in by order of arrival, so many at a time. It is safe for concurrent use.
type Line struct {
	places chan struct{}
	lapse  time.Duration

	mu      sync.Mutex
	waiting int
	empty   chan struct{} // is closed once nobody waits; nil from then on
}

// Open comes before anybody asks for a place. Each is freed after a lapse at the latest, so that the slow hold nobody up for longer.
func (l *Line) Open(places int, lapse time.Duration) {
	l.places, l.lapse = make(chan struct{}, places), lapse
}

// Try returns nil if no place is free. To leave twice does no harm.
func (l *Line) Try() (leave func()) {
	select {
	case l.places <- struct{}{}:
		return l.hold()
	default:
		return nil
	}
}

// Await waits for a place. It returns nil if either channel is closed first.
func (l *Line) Await(giveUp, over <-chan struct{}) (leave func()) {
	l.count(1)
	defer l.count(-1)
	select {
	case l.places <- struct{}{}:
		return l.hold()
	case <-giveUp:
	case <-over:
	}
	return nil
}

// GiveWay returns once nobody waits.
func (l *Line) GiveWay() {
	l.mu.Lock()
	empty := l.empty
	l.mu.Unlock()
	if empty != nil {
		<-empty
	}
}

func (l *Line) hold() (leave func()) {
	lapsed := time.AfterFunc(l.lapse, func() { <-l.places })
	return func() {
		if lapsed.Stop() {
			<-l.places
		}
	}
}

func (l *Line) count(more int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waiting == 0 {
		l.empty = make(chan struct{})
	}
	if l.waiting += more; l.waiting == 0 {
		close(l.empty)
		l.empty = nil
	}
}
