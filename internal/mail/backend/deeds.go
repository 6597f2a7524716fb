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
