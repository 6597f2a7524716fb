package machines

import (
	"errors"
	"io"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// How a side takes what a replaced machine hands over. That machine runs replaced.go.

// takeFromReplaced is the host's end.
func (r *Machines) takeFromReplaced(v *peer.Visit, b handOver, visitor *protocol.Disk, told *dismissal, began replica.Standing) (taken bool, err error) {
	switch {
	case b.former != nil:
		return true, r.engine.KeepCopy(b.former)
	case b.ends:
		held, err := r.opts.Bins.HeldAccounts() // the visitor's own log may have brought a hold
		if err != nil || !slices.Equal(held, told.held) || r.engine.AwaitBothDisks(began) != nil {
			return false, err
		}
		if r.store.Disk().Arrears.SettledBy(visitor) {
			err = r.engine.UpdateDisk(func(d *protocol.Disk) { d.Arrears.Lost = protocol.Missed{} })
		}
		return true, err
	case len(b.deleted) > 0:
		return r.inheritBin(v, b)
	case b.taken != nil:
		r.engine.Nudge(b.account, func(in replica.Account) {
			taken = in.Rules.Health() == merge.Sound && in.Ledger.HasAllThrough(*b.taken)
		})
	case len(b.offer) == 0:
		return r.inherit(v, b, func(a *merge.Account, log []merge.Change) { protocol.InheritFrom(a, log, &told.host, visitor) })
	case r.isSound(b.account):
		return true, r.takeOffer(v, b.offer)
	}
	return taken, nil
}

// bodiless returns the accounts that have damaged or lost mail, or are waiting for bodies.
func (r *Machines) bodiless() ([]string, error) {
	var names []string
	err := replica.Each(r.ctx, r.store.Dirty, func(q store.Queued) error {
		if q.Lacking.Messages > 0 {
			names = append(names, q.Account)
		}
		return nil
	})
	// Afresh, and second: a body that is no longer waited for may have been found lost just now.
	losses, reviewErr := r.opts.Losses.Review(r.ctx)
	return slices.Concat(names, losses.Accounts), errors.Join(err, reviewErr)
}

// isSound reports whether our records of an account say which bodies it needs.
func (r *Machines) isSound(name string) (sound bool) {
	r.engine.Nudge(name, func(in replica.Account) { sound = in.Rounds.Trusted() })
	return sound
}

// takeOffer asks for the bodies that a message here lacks, and returns once they are durable.
func (r *Machines) takeOffer(v *peer.Visit, offer []offered) error {
	wanted := make([]byte, len(offer))
	for i, o := range offer {
		if lacks, err := r.opts.Bodies.Lacks(o.content); err != nil {
			return err
		} else if lacks {
			wanted[i] = 1
		}
	}
	if err := v.Send(wanted); err != nil || !slices.Contains(wanted, 1) {
		return err
	}
	for i, o := range offer {
		if wanted[i] == 0 {
			continue
		}
		pin, err := r.receiveSupplied(v, o.content)
		if err != nil {
			return err
		}
		if pin != nil {
			pin.Release() // a message uses it
		}
	}
	return r.store.Sync() // the next review of losses finds them
}

// receiveSupplied is the other end of supply. The pin is nil if the visitor has no sound copy.
func (r *Machines) receiveSupplied(v *peer.Visit, id mailbox.ContentID) (*body.Pin, error) {
	if comes, err := hear(v); !comes {
		return nil, err
	}
	return r.receiveBody(v, id)
}

func (r *Machines) receiveBody(v *peer.Visit, id mailbox.ContentID) (*body.Pin, error) {
	pin, err := r.opts.Bodies.Put(r.ctx, &bodyFrames{visit: v}, nil)
	if err == nil && pin.Content() != id {
		pin.Release()
		return nil, body.ErrDamaged
	}
	return pin, err
}

// inherit stores a hand-over, unless our own records of the account are being rebuilt. If the account has left, the status names its mail.
func (r *Machines) inherit(v *peer.Visit, b handOver, rule func(*merge.Account, []merge.Change)) (taken bool, err error) {
	for _, id := range b.bodies() {
		pin, err := r.receiveBody(v, id)
		if err != nil {
			return false, err
		}
		defer pin.Release()
	}
	if err := r.store.Admit(); err != nil {
		return false, err
	}
	if err := r.engine.InheritClock(b.clock); err != nil {
		return false, err
	}
	ticket, err := r.engine.Step(b.account, func(in replica.Account) {
		if taken = in.Standing.MayServe && in.Rules.Health() == merge.Sound; taken {
			in.Rounds.Want(false)
			rule(in.Rules, b.changes)
		}
	})
	if err != nil {
		return false, err
	}
	return taken, r.store.Wait(ticket)
}

// bodyFrames reads one body of a hand-over.
type bodyFrames struct {
	visit *peer.Visit
	left  []byte
	ended bool
}

func (f *bodyFrames) Read(p []byte) (n int, err error) {
	if len(f.left) == 0 && !f.ended {
		if f.left, err = f.visit.Receive(); err != nil {
			return 0, errors.Join(io.ErrUnexpectedEOF, err)
		}
		f.ended = len(f.left) == 0
	}
	if f.ended {
		return 0, io.EOF
	}
	n = copy(p, f.left)
	f.left = f.left[n:]
	return n, nil
}
