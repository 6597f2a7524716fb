package replica

import (
	"cmp"
	"context"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// lodgedFirst keeps a new disk from showing an account as it was before the changes that its predecessor had lodged.
// The sound side reads those before it begins the rebuild. But its own clients wait meanwhile, so it allows that a lease.
// If it takes longer, the rebuild begins, and the new disk's clients wait until all that is read has crossed too.
type lodgedFirst struct {
	l    *link
	open chan struct{} // is closed once our clients may go on; nil if they always could
	held chan struct{} // is closed once hold has returned
	late bool
}

// begin comes before any client sees the link.
func (f *lodgedFirst) begin(l *link, m meeting) {
	f.l, f.held = l, make(chan struct{})
	if !m.disk.Fill.Unfilled() || !m.disk.PeerProtocol15 || !l.r.lodger.IsOn() {
		return
	}
	f.open = make(chan struct{})
	l.workers.Go(func() {
		defer close(f.open)
		_, _ = l.Calls.Call(l.ctx, []byte{callLodged}) // it fails only with the link
	})
}

func (f *lodgedFirst) hold(m meeting) {
	defer close(f.held)
	if m.disk.Fill == merge.Whole {
		ctx, cancel := context.WithTimeout(f.l.ctx, f.l.r.timing.Lease)
		defer cancel()
		f.late = !f.l.r.lodger.AwaitRead(ctx.Done(), f.l.Done())
	}
}

func (f *lodgedFirst) answer(ctx context.Context) error {
	if err := await(ctx, f.held); err != nil || !f.late {
		return err
	}
	f.l.r.lodger.AwaitRead(ctx.Done(), f.l.Done())
	return lodgingSide{f.l.r}.AwaitCrossed(ctx)
}

// lodgedLeases is how long a client waits for that, before it is told to try later.
const lodgedLeases = 15

func (f *lodgedFirst) awaitOpen(ctx context.Context) error {
	if f.open == nil {
		return nil
	}
	select {
	case <-f.open:
		return nil
	default:
	}
	limited, cancel := context.WithTimeout(ctx, lodgedLeases*f.l.r.timing.Lease)
	defer cancel()
	if await(limited, f.open) != nil {
		return cmp.Or(ctx.Err(), backend.ErrUnavailable)
	}
	return nil
}
