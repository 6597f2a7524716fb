// Package sleep waits, unless a context ends first.
package sleep

import (
	"context"
	"math/rand/v2"
	"time"
)

// For reports whether ctx goes on.
func For(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}

// About is For, give or take a half, so that a fleet doesn't march in step.
func About(ctx context.Context, d time.Duration) bool { return For(ctx, d/2+rand.N(d+1)) }
