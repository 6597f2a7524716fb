package protocol

import (
	"errors"
	"time"
)

// Why a link ends whose heartbeats may still be crossing.
var (
	ErrStuck     = errors.New("the network carries nothing on one of the link's connections")
	ErrAbandoned = errors.New("the peer gave up the link, as the network was losing its packets")
)

// A Sample is how the network has treated what this side sent on the link, since the last one. It is TCP's
// word, which a peer that is slow or frozen doesn't affect. The zero value says nothing.
type Sample struct {
	Length time.Duration
	// Sent and Lost count small packets, which a path that is merely narrow seldom drops.
	Sent, Lost int
	// Stalled is the longest that any connection has been timing out, again and again.
	Stalled time.Duration
	// Moved says that some connection has got on, and Queued that its packets had to queue: the path is full, and so drops some.
	Moved, Queued bool
	// Overflowed says that some large packets crossed and some were lost, as on a narrow path with a short queue.
	Overflowed bool
}

// These follow from TCP's timers, whatever the lease. It tries again after 0.2, 0.6, 1.4 and 3 s.
const (
	// stuckTime is how long one connection may stall while others get on.
	stuckTime = 1250 * time.Millisecond
	// queueTime is how long a full queue explains lost packets. That adds up, to four times as long.
	queueTime = 500 * time.Millisecond
)

// network is what a side makes of the samples.
type network struct {
	stalled time.Duration // by the last one, unless a full queue explains that
	moving  time.Duration // how long every one has Moved
	moved   Moment
	// Until when a full path explains any loss; and a stall.
	full, overflowing Moment
}

func (n *network) note(now Moment, s Sample) {
	if s.Length == 0 {
		return
	}
	if s.Moved {
		n.moving, n.moved = n.moving+s.Length, now
	} else {
		n.moving = 0
	}
	if s.Queued {
		n.full = min(max(n.full, now)+queueTime, now+4*queueTime)
	}
	if s.Overflowed {
		n.overflowing = now + 2*queueTime
	}
	if now < n.full {
		s.Lost, s.Stalled = 0, 0
	}
	if now < n.overflowing && s.Moved {
		s.Stalled = 0
	}
	n.stalled = s.Stalled
}

// stuck reports whether a connection stands still on a path that works. A break of the whole path gets a lease, as TCP needs time after that.
func (n *network) stuck(now Moment, t Timing) bool {
	return min(n.stalled, n.moving) >= stuckTime || n.stalled >= t.Lease && now < n.moved+t.Lease/2
}

// connect is for a new link.
func (n *network) connect() { n.stalled, n.moving = 0, 0 }

// abandon ends a link because of the network. The peer answers in kind, so that neither side has a lease to wait out.
func (s *Side) abandon(now Moment) {
	s.link.send(&Signal{Kind: Goodbye, Redial: true})
	s.end(now)
}

// hearAbandoned leaves the time to make a new link. If the network allows one, nobody serves alone, and nothing is renumbered.
func (s *Side) hearAbandoned(now Moment) {
	if s.contact != apart {
		s.abandon(now)
	}
	redial := min(s.Lease/4+handshakesPerLink*s.distance, s.Lease)
	s.silent, s.given, s.next = min(s.silent, now+redial), min(s.given, now), 0
}
