package backend

import (
	"context"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

type watcherKey struct{}

// WithWatcher returns a context for Deliver and an Account's calls. Each that changes
// something tells watcher what, on the caller's goroutine, before it waits for the disks.
func WithWatcher(ctx context.Context, watcher func([]mailbox.Deed)) context.Context {
	return context.WithValue(ctx, watcherKey{}, watcher)
}

// Did calls the context's watcher, if it has one.
func Did(ctx context.Context, deeds []mailbox.Deed) {
	if watcher, ok := ctx.Value(watcherKey{}).(func([]mailbox.Deed)); ok && len(deeds) > 0 {
		watcher(deeds)
	}
}

// A Scale hears the bytes of mail that an account held just before and after one change, under its lock. It must not wait.
type Scale func(account string, before, after int64)

type scaleKey struct{}

// WithScale returns a context for Deliver and an Account's calls. scale hears of their own changes, and of none that come while they wait.
func WithScale(ctx context.Context, scale Scale) context.Context {
	return context.WithValue(ctx, scaleKey{}, scale)
}

// Weighed calls the context's scale, if it has one.
func Weighed(ctx context.Context, account string, before, after int64) {
	if scale, ok := ctx.Value(scaleKey{}).(Scale); ok {
		scale(account, before, after)
	}
}
