package replica

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/store"
)

// stir has every waiting call look again. It doesn't wait for that, as its caller may be answering a heartbeat.
func (r *Replica) stir() {
	select {
	case r.stirred <- struct{}{}:
	default:
	}
}

func (r *Replica) keepStirring() {
	for r.ctx.Err() == nil {
		select {
		case <-r.stirred:
		case <-r.ctx.Done():
		}
		for i := range r.accounts.shards {
			r.accounts.shards[i].stirred.Ring()
		}
	}
}

// await waits for a signal, a change of state or a glance's time. It is for the few calls that have no better idea of when to look again.
func (a *account) await(ctx context.Context, s *state, w *signal) error {
	defer a.cancel(w)
	return a.r.pause(ctx, s.replaced, w.fired, a.r.timing.Glance())
}

// sleepUntil is pause for a time that package protocol has named. It lasts a lease at most, so that a mistake there would cost no more.
func (r *Replica) sleepUntil(ctx context.Context, stirred, event <-chan struct{}, again protocol.Moment) error {
	return r.pause(ctx, stirred, event, min(again-r.now(), r.timing.Lease))
}

// pause waits for a change of the side or an event, but for so long at most.
func (r *Replica) pause(ctx context.Context, changed, event <-chan struct{}, most time.Duration) error {
	if r.state.Load().closed {
		return store.ErrClosed
	}
	timer := time.NewTimer(most)
	defer timer.Stop()
	select {
	case <-event:
	case <-changed:
	case <-timer.C:
	case <-ctx.Done():
	}
	if err := r.store.Err(); err != nil {
		return err
	}
	return ctx.Err()
}
