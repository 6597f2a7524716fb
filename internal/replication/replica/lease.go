package replica

import (
	"math"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// lease guards the protocol.Lease, and knows which clients are waiting for the peer.
type lease struct {
	mu sync.Mutex
	protocol.Lease
	waits map[*command]wait
}

// wait is a command's wait for the peer. It lasts between the command's calls, or a lease could be
// given there that outlasts its patience. But not for long: a slow client must not cost the link.
type wait struct {
	began protocol.Moment // had it been all in one piece
	last  protocol.Moment // when it was last seen waiting
}

func (l *lease) held(now protocol.Moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Held(now)
}

func (l *lease) free(now protocol.Moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Wake(now)
	return now >= l.Free()
}

func (l *lease) steady(now protocol.Moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Steady(now)
}

func (l *lease) back(now protocol.Moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Back(now)
}

func (l *lease) link(now protocol.Moment, loose bool) (returned bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Link(now, loose)
}

func (l *lease) unlink(now protocol.Moment) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Unlink(now)
}

func (l *lease) introduce(h *protocol.Hello, now protocol.Moment, sync time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Wake(now)
	l.Feel(now, sync)
	l.Introduce(h, now)
}

func (l *lease) note(p protocol.Past) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Note(p)
}

func (l *lease) feel(now protocol.Moment, sync time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.Wake(now)
	l.Feel(now, sync)
}

func (l *lease) slow(now protocol.Moment) (ours, theirs bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Slow(now)
}

func (l *lease) recovered(now protocol.Moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Recovered(now)
}

func (l *lease) lapses() protocol.Moment {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.Lapses()
}

func (l *lease) hear(now protocol.Moment, h protocol.Heartbeat) (protocol.Heartbeat, bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	limit := protocol.Moment(math.MaxInt64)
	l.Wake(now)
	for _, w := range l.waits {
		if now < w.last+2*l.Interval() {
			limit = min(limit, l.Blame(w.began)+l.Patience())
		}
	}
	return l.Hear(now, h, limit)
}

// await keeps leases from being given beyond a command's patience. It reports
// whether that has run out, and an end of the link would let it be served now.
func (l *lease) await(c *command, now protocol.Moment) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.waits == nil {
		l.waits = map[*command]wait{}
	}
	l.Wake(now)
	began := l.Blame(now - c.blamed)
	l.waits[c], c.blamed, c.awaited = wait{began, now}, now-began, true
	return c.blamed >= l.Patience() && now >= l.Free()
}

func (l *lease) forget(c *command) {
	if c.awaited {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.waits, c)
		c.awaited = false
	}
}

// keepAwake looks at the clock often enough for the lease to tell a pause from a quiet spell, and at the disk.
func (r *Replica) keepAwake() {
	for r.sleep(r.lease.Interval()) {
		r.lease.feel(r.now(), r.pace())
	}
}

// pace returns how long a sync takes. A client waits for two of metadata for each of bodies.
func (r *Replica) pace() time.Duration {
	forgotten := 10 * r.opts.Lease // with nothing to write, even a slow disk can join
	metadata := r.store.Pace(forgotten)
	return (2*metadata + max(metadata, r.opts.Bodies.Pace(forgotten))) / 3
}
