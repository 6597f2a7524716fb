package replica

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/bodysync"
	"twinbox.dev/twinbox/internal/storage/body"
)

// Reasons why an account can't be taken out of the pair, or into it.
var (
	ErrApart   = errors.New("the server is not linked with its peer")
	ErrNotHome = errors.New("the account's home is the other side")
)

var errUnreadable = errors.New("some of the mail can't be read back, and has not reached the peer: check this side's disk, and see `twinbox loss`")

// Gate says which accounts clients may use.
type Gate interface {
	// Open is asked in every step that a client causes. So a step that
	// begins after the gate has closed comes after all of theirs.
	Open(account string) bool
	// Await returns nil once the gate is open, and backend.ErrMoved if it won't be soon.
	Await(ctx context.Context, account string) error
	// Forgot reports whether the gate is open for an account, yet doesn't know that the freeze which has sealed our copy has ended with the account here.
	Forgot(account, seal string) bool
}

// Owns reports whether the gate is open for an account.
func (r *Replica) Owns(account string) bool { return r.opts.Gate == nil || r.opts.Gate.Open(account) }

// Look runs look on an account as clients would see it, whether or not the gate is open.
// It may run it more than once.
func (r *Replica) Look(ctx context.Context, name string, look func(Reader)) error {
	return r.look(ctx, name, func(a *merge.Account) { look(a) })
}

func (r *Replica) look(ctx context.Context, name string, look func(*merge.Account)) error {
	a := r.acquire(name)
	defer a.release()
	c := a.call(ctx, nil)
	c.ungated = true
	return c.read(func() error {
		look(a.rules)
		return nil
	})
}

// Survey runs look on a snapshot that both sides have agreed on, so clients don't wait for it.
// Once the gate has closed, that has all that this side knows.
func (r *Replica) Survey(ctx context.Context, name string, look func(Reader)) error {
	a := r.acquire(name)
	defer a.release()
	var then merge.Account
	var release func()
	err := a.settle(ctx, func() bool {
		// While the gate is open, a busy account may never be idle.
		if a.rounds.Want(true); !a.rounds.Current() || !a.rounds.Idle() && !r.Owns(name) {
			return false
		}
		r.surveys.RLock()
		var kv ledger.KV
		kv, release = a.kv.Snapshot()
		then = merge.Account{Ledger: ledger.Open(kv, a.ledger.Base), Self: a.rules.Self}
		then.Self.Changed = maps.Clone(a.changed)
		return true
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

// UntilClosed returns a context that Close ends too. It is for a Survey that may take long, as Close waits for those.
func (r *Replica) UntilClosed(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(ctx)
	stop := context.AfterFunc(r.ctx, cancel)
	return ctx, func() {
		stop()
		cancel()
	}
}

// TrackChanges has each Survey of an account know which messages have changed from now on, until stop is called.
func (r *Replica) TrackChanges(name string) (stop func()) {
	a := r.acquire(name)
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.trackers++; a.changed == nil {
		a.changed = map[mailbox.ID]struct{}{}
	}
	return func() {
		defer a.release()
		a.mu.Lock()
		defer a.mu.Unlock()
		if a.trackers--; a.trackers == 0 {
			a.changed = nil
		}
	}
}

// settle runs try in step after step until it reports true, and returns once both sides have agreed on all that the account had by then.
func (a *account) settle(ctx context.Context, try func() bool) error {
	var done bool
	var seq uint64
	if err := a.whileLinked(ctx, func() bool {
		if !done {
			done, seq = try(), a.ledger.Seq
			return done && a.rounds.Agreed(seq) && a.rounds.Idle()
		}
		return a.rounds.Agreed(seq)
	}); err != nil {
		return err
	}
	return a.r.store.Sync()
}

// Install runs a rule that only home may run, as the leader and between rounds. It returns once both sides have what it changed, bodies too.
func (r *Replica) Install(ctx context.Context, name string, rule func(Installer) error) error {
	return r.onBothDisks(ctx, name, protocol.ToInstall, rule)
}

// Import is Install for a rule that brings mail into an account that is in use. It needs the lead, but no gap between rounds.
func (r *Replica) Import(ctx context.Context, name string, rule func(Installer) error) error {
	return r.onBothDisks(ctx, name, protocol.ToImport, rule)
}

// Amend is Install for a rule that changes only facts. So it needn't wait for a gap between rounds, which a busy account may never have.
func (r *Replica) Amend(ctx context.Context, name string, rule func(Editor) error) error {
	return r.onBothDisks(ctx, name, protocol.ToChange, func(a Installer) error { return rule(a) })
}

func (r *Replica) onBothDisks(ctx context.Context, name string, need protocol.Need, rule func(Installer) error) (result error) {
	if mailbox.Home(name) != r.state.Load().self.Side {
		return ErrNotHome
	}
	a := r.acquire(name)
	defer a.release()
	call := protocol.Call{Command: new(protocol.Command), Need: need}
	var own uint64
	var lost int
	err := a.settle(ctx, func() bool {
		a.rounds.Want(true)
		return a.rounds.Admit(&call, func() { result, own, lost = rule(a.rules), a.ledger.Own, len(a.ledger.AllLost()) })
	})
	if err == nil && result == nil {
		err = a.whileLinked(ctx, func() bool {
			if a.ledger.Safe >= own && len(a.ledger.AllLost()) > lost { // the peer no longer waits for a body that we could not read
				result = errUnreadable
			}
			return a.ledger.Safe >= own
		})
	}
	return cmp.Or(result, err)
}

// Keep stores a body that no client is waiting for, and reads it back.
// Once its message is recorded, a repeated import or move would not bring it again.
func (r *Replica) Keep(ctx context.Context, from io.Reader) (*body.Pin, error) {
	pin, err := r.opts.Bodies.Put(ctx, from, nil)
	if err != nil {
		return nil, err
	}
	if err := r.opts.Bodies.Verify(pin.Content()); err != nil {
		pin.Release()
		return nil, fmt.Errorf("reading back a message that has just been stored: %w", err)
	}
	return pin, nil
}

// Ferry is for bodies that go to another pair, or come from one.
func (r *Replica) Ferry() bodysync.Ferry { return bodysync.Ferry{Bodies: r.opts.Bodies} }

// Hold pins a body, after fetching it from the peer if our copy is damaged or missing.
func (r *Replica) Hold(ctx context.Context, id mailbox.ContentID) (*body.Pin, error) {
	pin, ok := r.opts.Bodies.Pin(id)
	if !ok && r.obtain(ctx, id, true) == nil {
		pin, ok = r.opts.Bodies.Pin(id)
	}
	if !ok {
		return nil, body.ErrMissing
	}
	return pin, nil
}
