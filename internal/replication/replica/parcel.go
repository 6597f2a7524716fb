package replica

import (
	"context"
	"errors"
	"io"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/storage/body"
)

// Reasons why an account can't be taken out of the pair, or into it.
var (
	ErrApart   = errors.New("the server is not linked with its peer")
	ErrNotHome = errors.New("the account's home is the other side")
)

// Gate says which accounts clients may use.
type Gate interface {
	// Open is asked in every step that a client causes. So a step that
	// begins after the gate has closed comes after all of theirs.
	Open(account string) bool
	// Await returns nil once the gate is open, and backend.ErrMoved if it won't be soon.
	Await(ctx context.Context, account string) error
}

// Owns reports whether the gate is open for an account.
func (r *Replica) Owns(account string) bool { return r.opts.Gate == nil || r.opts.Gate.Open(account) }

func (c *call) awaitGate() error {
	c.r.lease.forget(c.command)
	c.ticked = 0 // this is not the peer's delay
	return c.r.opts.Gate.Await(c.ctx, c.name)
}

// Look runs look on an account as clients would see it, whether or not the gate is open.
// It may run it more than once.
func (r *Replica) Look(ctx context.Context, name string, look func(*merge.Account)) error {
	a := r.acquire(name)
	defer a.release()
	c := a.call(ctx, nil)
	defer c.end()
	c.ungated = true
	return c.read(func() error {
		look(&a.Account.Account)
		return nil
	})
}

// Survey runs look on a snapshot that both sides have agreed on, so clients don't wait for it.
// Once the gate has closed, that has all that this side knows.
func (r *Replica) Survey(ctx context.Context, name string, look func(*merge.Account)) error {
	a := r.acquire(name)
	defer a.release()
	var then merge.Account
	var release func()
	// While the gate is open, a busy account may never be idle.
	ready := func() bool { return a.Idle() || r.Owns(name) && a.Admits(0) }
	err := a.settle(ctx, ready, func() error {
		r.surveys.RLock()
		var kv ledger.KV
		kv, release = a.kv.Snapshot()
		then = merge.Account{Ledger: ledger.Open(kv, a.Base), Self: a.Self}
		return nil
	})
	if release != nil {
		defer r.surveys.RUnlock()
		defer release()
	}
	if err != nil {
		return err
	}
	look(&then)
	return r.store.Err()
}

// settle runs work at a moment when the account is joined and ready,
// and returns once both sides have agreed on all that it had by then.
func (a *account) settle(ctx context.Context, ready func() bool, work func() error) (result error) {
	// A replica that is closing runs no more steps, so nothing else would end the wait.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(a.r.ctx, cancel)()
	want := func() { a.Want(true) }
	still := func() bool { return a.Joined() && ready() }
	var seq uint64
	for done := false; !done; {
		if !a.linkedWait(ctx, want, still) {
			return apart(ctx)
		}
		if _, err := a.step(func(s *state) {
			if done = s.linked() && still(); done {
				result, seq = work(), a.Seq
			}
		}); err != nil {
			return err
		}
	}
	if result != nil {
		return result
	}
	// Home's verdict follows in the same step, or else the log is not covered yet.
	if !a.linkedWait(ctx, want, func() bool { return a.Joined() && a.Covered >= seq && (a.Covered > seq || a.Idle()) }) {
		return apart(ctx)
	}
	return a.r.store.Sync()
}

func apart(ctx context.Context) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	return ErrApart
}

// Install runs a rule that only home may run, between rounds, and returns once both sides have agreed on what it changed.
func (r *Replica) Install(ctx context.Context, name string, rule func(*merge.Account) error) error {
	if mailbox.Home(name) != r.state.Load().self.Side {
		return ErrNotHome
	}
	a := r.acquire(name)
	defer a.release()
	return a.settle(ctx, func() bool { return a.Idle() }, func() error { return rule(&a.Account.Account) })
}

// Keep stores a body that no client is waiting for.
func (r *Replica) Keep(ctx context.Context, from io.Reader) (*body.Pin, error) {
	return r.opts.Bodies.Put(ctx, from, nil)
}

// Hold pins a body, after fetching it from the peer if our copy is damaged or missing.
func (r *Replica) Hold(ctx context.Context, id mailbox.ContentID) (*body.Pin, error) {
	pin, ok := r.opts.Bodies.Hold(id)
	if !ok && r.obtain(ctx, id, true) == nil {
		pin, ok = r.opts.Bodies.Hold(id)
	}
	if !ok {
		return nil, body.ErrMissing
	}
	return pin, nil
}
