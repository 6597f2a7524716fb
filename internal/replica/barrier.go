package replica

import (
	"context"
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/backend"
	"twinbox.dev/twinbox/internal/merge"
	"twinbox.dev/twinbox/internal/resync"
	"twinbox.dev/twinbox/internal/store"
)

// How long a client waits, in lease times, where that isn't the lease's own patience.
const (
	aloneAfter   = 0.5 // for a large backlog to cross, before this side goes on serving alone
	backlogBound = 1.4 // for a large backlog to cross, before it is told to try again
	rebuildBound = 7.5 // on a disk that can't be trusted yet, before the same
	heavyBound   = 15  // for a large round, before the peer is presumed stuck
	recheck      = 0.025
)

var errSlowPeer = errors.New("a client waited too long for the peer")

// call is one client call's way through the read barrier; see resync's client.go.
type call struct {
	*account
	ctx   context.Context
	began resync.Moment
	// From when the wait is the peer's fault, and how long that may go on.
	blame    resync.Moment
	patience time.Duration
	// committed says that the call has changed something, so it must not fail if it can help it.
	committed bool
	ungated   bool // it is the operator's
	awaited   bool // the lease knows of it
}

func (a *account) call(ctx context.Context) *call {
	now := a.r.now()
	return &call{account: a, ctx: ctx, began: now, blame: now}
}

// end comes after the call's last phase. Between two, a lease could be given that outlasts its patience.
func (c *call) end() { c.r.lease.forget(c) }

// read runs look on views that may be shown. It may run it more than once.
func (a *account) read(ctx context.Context, look func() error) error {
	c := a.call(ctx)
	defer c.end()
	return c.read(look)
}

// write runs change until it succeeds or its refusal may be shown,
// and then look on views that reflect the change.
func (a *account) write(ctx context.Context, change, look func() error) error {
	c := a.call(ctx)
	defer c.end()
	if err := c.change(change); err != nil {
		return err
	}
	return c.read(look)
}

// attempt is one run of a call's work.
type attempt struct {
	state  *state
	alone  bool
	proof  resync.Proof
	ticket store.Ticket
	result error
	proven *signal // nil if the proof held at once
}

func (c *call) read(look func() error) error {
	var asked *uint64
	seq := func() uint64 {
		if asked == nil {
			asked = new(c.Seq)
		}
		return *asked
	}
	for {
		try, err := c.admit(seq, look, func() bool { return true })
		if err != nil {
			return err
		}
		if ok, err := c.confirm(try); err != nil {
			return err
		} else if ok {
			return try.result
		}
	}
}

func (c *call) change(change func() error) error {
	for {
		if err := c.r.store.Admit(); err != nil && !c.committed {
			return err
		}
		try, err := c.admit(func() uint64 { return 0 }, func() error {
			err := change()
			c.committed = err == nil
			return err
		}, func() bool { return !c.committed })
		if err != nil || c.committed {
			return err
		}
		if ok, err := c.confirm(try); err != nil {
			return err
		} else if ok {
			return try.result
		}
	}
}

// admit waits until the views reflect the log up to seq, or this side may serve
// alone, and runs work. If shows then says so, it starts waiting for the proof.
func (c *call) admit(seq func() uint64, work func() error, shows func() bool) (try attempt, err error) {
	for {
		var admitted *signal
		var barred bool
		try.ticket, err = c.step(func(s *state) {
			if barred = !c.committed && !c.ungated && !c.r.Owns(c.name); barred {
				return
			}
			try.state = s
			c.Want(true)
			if admits := c.Admits(seq()); !admits && !c.mayServeAlone(s) {
				admitted = c.when(s, func() bool { return c.Admits(seq()) })
				return
			} else if !admits {
				try.alone, c.Alone = true, true
			}
			start := c.r.now()
			try.result, try.proof = work(), c.Proof()
			c.blame += c.r.now() - start // our own work is not the peer's delay
			if holds, _ := c.Holds(try.proof); !holds && shows() {
				try.proven = c.when(s, func() bool {
					holds, void := c.Holds(try.proof)
					return holds || void
				})
			}
		})
		if err == nil && barred {
			if err := c.awaitGate(); err != nil {
				return try, err
			}
			continue
		}
		if err != nil || admitted == nil {
			return try, err
		}
		c.hurry()
		fired, err := c.wait(try.state, admitted)
		if !fired {
			c.cancel(admitted)
		}
		if err != nil {
			return try, err
		}
	}
}

// confirm reports whether what the attempt read may be shown. If not, it must be read again.
func (c *call) confirm(try attempt) (ok bool, err error) {
	if try.proven != nil {
		for fired := false; !fired; {
			if fired, err = c.wait(c.r.state.Load(), try.proven); err != nil {
				c.cancel(try.proven)
				return false, err
			}
		}
		c.mu.Lock()
		holds, _ := c.Holds(try.proof)
		c.mu.Unlock()
		if !holds {
			return false, nil
		}
	}
	durable := c.r.store.WaitUnlessFull
	if c.committed {
		durable = c.r.store.Wait
	}
	if err := durable(try.ticket); err != nil || try.alone {
		return err == nil, err
	}
	// The lease is checked last: this process may have been paused at any point before.
	if held := c.r.lease.held(c.r.now()); held && c.r.state.Load().link == try.state.link {
		return true, nil
	}
	_, err = c.wait(try.state, &signal{}) // for the link to end, or a late heartbeat
	return false, err
}

func (c *call) leases(n float64) time.Duration { return time.Duration(n * float64(c.r.opts.Lease)) }

func (c *call) trusted(s *state) bool { return s.mayServe && c.Health() == merge.Sound }

func (c *call) mayServeAlone(s *state) bool {
	now := c.r.now()
	switch {
	case !c.trusted(s):
		return false
	case s.link == nil:
		return c.r.lease.free(now)
	case s.drained || !c.MayGoOnAlone():
		return false
	}
	// Most backlogs cross in a moment, and then nothing stale is shown.
	c.goingOn = c.goingOn || now >= c.began+c.leases(aloneAfter)
	return c.goingOn
}

// wait waits for a signal, a change of state or a short while, and enforces the
// call's bounds. Most signals fire at once, so it looks at the bounds only after that.
func (c *call) wait(s *state, w *signal) (fired bool, err error) {
	timer := time.NewTimer(c.leases(recheck))
	defer timer.Stop()
	select {
	case <-w.fired:
		return true, nil
	case <-c.ctx.Done():
		return false, c.ctx.Err()
	case <-c.r.store.Stopped():
		return false, c.r.store.Err()
	case <-s.replaced:
	case <-timer.C:
	}

	// This step also notices the end of a link, as stepAll may be waiting for another account.
	var trusted, heavy, joined bool
	if _, err := c.step(func(latest *state) { s, trusted, heavy, joined = latest, c.trusted(latest), c.Heavy(), c.Joined() }); err != nil {
		return false, err
	}
	now, patience := c.r.now(), c.r.lease.Patience()
	var bound float64
	switch {
	case !trusted:
		bound = rebuildBound
	case !joined && s.link != nil && (heavy || s.link.flooded.Load()): // its own backlog, or other accounts'
		bound = backlogBound
	case heavy && joined:
		patience = c.leases(heavyBound)
	}
	// Ending the link would help no client that waits for a backlog, or for our own disk.
	if bound > 0 || c.r.store.Stalled() > c.r.lease.Interval() || c.patience > patience {
		c.blame = now
	}
	if c.patience = patience; bound > 0 {
		c.r.lease.forget(c)
		if now-c.began > c.leases(bound) && !(trusted && c.committed) {
			return false, backend.ErrUnavailable
		}
		return false, nil
	}
	// No lease is given beyond our patience, so ending the link then lets us serve at once.
	if c.r.lease.await(c, now) && s.link != nil {
		s.link.Close(errSlowPeer)
	}
	return false, nil
}
