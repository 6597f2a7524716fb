package backend

import (
	"context"
	"time"
)

type meterKey struct{}

// WithMeter returns a context for an Account's calls. Each time that one has done a piece of work, and
// may go on to wait for a disk or the peer, it tells meter how long the work took, on the caller's goroutine.
func WithMeter(ctx context.Context, meter func(time.Duration)) context.Context {
	return context.WithValue(ctx, meterKey{}, meter)
}

// Worked calls the context's meter, if it has one.
func Worked(ctx context.Context, took time.Duration) {
	if meter, ok := ctx.Value(meterKey{}).(func(time.Duration)); ok {
		meter(took)
	}
}
