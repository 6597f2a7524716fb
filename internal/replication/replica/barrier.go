package replica

import (
	"context"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/store"
)

// call is one client call's way through the read barrier; see protocol's client.go.
type call struct {
	*account
	*command
	ctx    context.Context
	ticked protocol.Moment // how far the command's clocks have counted, or 0 if they stand still
	// committed says that the call has changed something, so it must not fail if it can help it.
	committed bool
	ungated   bool // it is the operator's
	partial   bool // its command goes on after it
}

// call starts a call that is part of a command or, if that is nil, a command of its own.
func (a *account) call(ctx context.Context, of *command) *call {
	if of == nil {
		return &call{account: a, command: new(command), ctx: ctx}
	}
	return &call{account: a, command: of, ctx: ctx, partial: true}
}

func (c *call) end() {
	if !c.partial {
		c.r.lease.forget(c.command)
	}
}

func nothing() error { return nil }

// attempt is one run of a call's work.
type attempt struct {
	state  *state
	alone  bool
	proof  protocol.Proof
	ticket store.Ticket
	result error
	proven *signal // nil if the proof held at once
}

// read runs look on views that may be shown. It may run it more than once.
func (c *call) read(look func() error) error { return c.readIf(look, func() bool { return true }) }

// readIf is read, but waits for the verdict that is in flight only if look saw something of it.
func (c *call) readIf(look func() error, sawNews func() bool) error {
	seq := func() uint64 {
		if c.asked == nil {
			c.asked = new(c.Seq)
		}
		return *c.asked
	}
	return c.pass(seq, look, sawNews)
}

// learn returns once this side knows all that clients of the peer have been told. That takes no round.
func (c *call) learn() error { return c.pass(anyViews, nothing, func() bool { return false }) }

func anyViews() uint64 { return 0 }

// pass admits work and confirms it, until that succeeds.
func (c *call) pass(seq func() uint64, work func() error, shows func() bool) error {
	for {
		try, err := c.admit(seq, work, shows)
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

// change runs change until it succeeds or its refusal may be shown. A read must follow a success.
func (c *call) change(change func() error) error {
	c.asked = nil
	for {
		if err := c.r.store.Admit(); err != nil && !c.committed {
			return err
		}
		try, err := c.admit(anyViews, func() error {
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
				c.r.lease.note(protocol.Alone)
			}
			try.result, try.proof, c.ticked = work(), c.Proof(), 0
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

func (c *call) mayServeAlone(s *state) bool {
	switch {
	case !c.trusted(s):
		return false
	case !s.linked():
		return c.r.lease.free(c.r.now())
	case s.drained || !c.MayGoOnAlone():
		return false
	}
	// Most backlogs cross in a moment, and then nothing stale is shown.
	c.goingOn = c.goingOn || c.waitedFor(aloneAfter) || s.link.peerRestarted && c.waitedFor(restartWait)
	return c.goingOn
}
