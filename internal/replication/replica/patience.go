package replica

import (
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/backend"
)

// How long a command waits, in lease times, where that isn't the lease's own patience.
const (
	aloneAfter   = 0.5 // for a large backlog to cross, before this side goes on serving alone
	restartWait  = 0.2 // the same, if the peer has only just started and so has little to tell
	backlogBound = 1.4 // for a large backlog to cross, before it is told to try again
	rebuildBound = 7.5 // on a disk that can't be trusted yet, before the same
	heavyBound   = 15  // for a large round, before its size is no excuse
	recheck      = 0.025
)

var errSlowPeer = errors.New("a client waited too long for the peer")

// command is what the calls that serve one request of a client's have in common. Its clocks run
// only while a call waits, so neither our own work nor a slow client is held against the peer.
type command struct {
	waited  time.Duration
	blamed  time.Duration // how much of that was since the peer last had an excuse
	awaited bool          // the lease knows of it
	// asked is how much of the log its reads must reflect: what was there at the
	// first of them, or the first since its last change. Until then it is nil.
	asked *uint64
}

// wait waits for a signal, a change of state or a short while. It has one rule: once a command has
// waited out the lease's patience for a peer with no excuse, the link ends. No lease is given
// beyond that moment, so the command can then be served alone at once.
func (c *call) wait(s *state, w *signal) (fired bool, err error) {
	c.tick()
	timer := time.NewTimer(c.leases(recheck))
	defer timer.Stop()
	select {
	case <-w.fired:
		fired = true
	case <-c.ctx.Done():
		return false, c.ctx.Err()
	case <-c.r.store.Stopped():
		return false, c.r.store.Err()
	case <-s.replaced:
	case <-timer.C:
	}
	if c.tick(); fired {
		return true, nil // as most do, before the lease need hear of it
	}

	// This step also notices the end of a link, as stepAll may be waiting for another account.
	var excused, givesUp bool
	if _, err := c.step(func(latest *state) {
		s = latest
		excused, givesUp = c.excuse(s)
	}); err != nil {
		return false, err
	}
	if c.tick(); excused {
		c.blamed = 0
		c.r.lease.forget(c.command)
	} else if c.r.lease.await(c.command, c.ticked) && s.linked() {
		s.link.giveUp()
	}
	if givesUp {
		return false, backend.ErrUnavailable
	}
	return false, nil
}

// tick starts the command's clocks, or brings them up to date.
func (c *call) tick() {
	now := c.r.now()
	if c.ticked != 0 {
		c.waited += now - c.ticked
		c.blamed += now - c.ticked
	}
	c.ticked = now
}

// excuse reports whether the call is waiting for something that an end of the link
// would not cure, and if so whether its client had better be told to try again.
func (c *call) excuse(s *state) (excused, givesUp bool) {
	// On a flapping link size is no excuse, or the peer would get a whole lease just before the next cut.
	heavy := c.Heavy() && c.r.lease.steady(c.r.now())
	_, slowDisk := c.r.lease.slow(c.r.now())
	switch {
	case !c.trusted(s): // our own rebuild
		return true, c.waitedFor(rebuildBound)
	case slowDisk && s.link != nil && (!s.link.mustJoin || s.caughtUp()):
		// A slow disk makes a backlog of anything, and a loose link does cure that.
	case c.Joining() && s.link != nil && (heavy || s.link.flooded()): // a backlog, its own or other accounts'
		return true, c.waitedFor(backlogBound) && !c.committed
	case !c.Settled() && !c.committed && s.link != nil && s.link.flooded(): // the same, ahead of our first verdict
		return true, c.waitedFor(backlogBound)
	case c.Joined() && heavy && !c.waitedFor(heavyBound): // a large round
		return true, false
	}
	return c.r.store.Stalled() > c.r.lease.Interval(), false // our own disk
}

func (c *call) leases(n float64) time.Duration { return time.Duration(n * float64(c.r.opts.Lease)) }

func (c *call) waitedFor(leases float64) bool { return c.waited >= c.leases(leases) }

func (c *call) trusted(s *state) bool { return s.mayServe && c.Health() == merge.Sound }
