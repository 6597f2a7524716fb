package replica

import (
	"math"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/resync"
)

// lease guards the resync.Lease, and knows which clients are waiting for the peer.
type lease struct {
	mu sync.Mutex
	resync.Lease
	limits  map[*call]resync.Moment
	meeting atomic.Bool // there is a connection to the peer, even if it isn't the link yet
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

func (l *lease) link(now resync.Moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Link(now)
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
	for _, at := range l.limits {
		limit = min(limit, at)
	}
	return l.Hear(now, h, limit)
}

// await keeps leases from being given beyond limit, until the call is forgotten.
func (l *lease) await(c *call, limit resync.Moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.limits == nil {
		l.limits = map[*call]resync.Moment{}
	}
	l.limits[c], c.awaited = limit, true
}

func (l *lease) forget(c *call) {
	if c.awaited {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.limits, c)
		c.awaited = false
	}
}

// keepAwake looks at the clock often enough for the lease to tell a pause from a quiet spell.
func (r *Replica) keepAwake() {
	for r.sleep(2 * r.lease.Interval()) {
		r.lease.free(r.now())
	}
}
