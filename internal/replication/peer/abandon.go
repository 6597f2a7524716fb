package peer

import "time"

// A goodbye on Control may be stuck with its connection. So a side that gives up a link because of the
// network says so on all the other streams, and the first to arrive counts.

// Abandon tells the peer that this side has left the link. It doesn't wait.
func (l *Link) Abandon() {
	l.givenUp.Store(true)
	for _, s := range l.streams[controlStream+1:] {
		s.sendMark(markGoodbye)
	}
}

// Abandoned is closed once the peer has called Abandon. The link lasts until somebody closes it, so that an answer can cross.
func (l *Link) Abandoned() <-chan struct{} { return l.abandoned }

func (l *Link) noteAbandoned() {
	l.givenUp.Store(true)
	l.abandoning.Do(func() { close(l.abandoned) })
}

// CloseAfter closes the link after a wait, unless it has ended by then.
func (l *Link) CloseAfter(wait time.Duration) {
	select {
	case <-l.Done():
	case <-time.After(wait):
	}
	l.Close(nil)
}
