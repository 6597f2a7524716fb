package replica

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/resync"
)

// lease guards the resync.Lease, and knows which clients are waiting for the peer.
type lease struct {
	mu sync.Mutex
	resync.Lease
	waits   map[*call]wait
	meeting atomic.Bool // there is a connection to the peer, even if it isn't the link yet
}

// wait is a client's wait for the peer.
type wait struct {
	began    resync.Moment
	patience time.Duration
}

func (l *lease) held(now resync.Moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Held(now)
}

func (l *lease) free(now resync.Moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Wake(now)
	return now >= l.Free()
}

func (l *lease) back(now resync.Moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Back(now)
}

func (l *lease) link(now resync.Moment) (returned bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Link(now)
}

func (l *lease) lapses() resync.Moment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Lapses()
}

func (l *lease) hear(now resync.Moment, h resync.Heartbeat) (resync.Heartbeat, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	limit := resync.Moment(math.MaxInt64)
	l.Wake(now)
	for _, w := range l.waits {
		limit = min(limit, l.Blame(w.began)+w.patience)
	}
	return l.Hear(now, h, limit)
}

// await keeps leases from being given beyond a call's patience, until
// the call is forgotten. It reports whether that patience has run out.
func (l *lease) await(c *call, now resync.Moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waits == nil {
		l.waits = map[*call]wait{}
	}
	l.waits[c], c.awaited = wait{c.blame, c.patience}, true
	l.Wake(now)
	return now >= l.Blame(c.blame)+c.patience
}

func (l *lease) forget(c *call) {
	if c.awaited {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.waits, c)
		c.awaited = false
	}
}

// keepAwake looks at the clock often enough for the lease to tell a pause from a quiet spell.
func (r *Replica) keepAwake() {
	for r.sleep(2 * r.lease.Interval()) {
		r.lease.free(r.now())
	}
}
