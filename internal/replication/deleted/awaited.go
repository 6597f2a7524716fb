package deleted

import (
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A record that has crossed with its deletion leaves only its body to be looked for. The backlog's stream has brought most of those.

// These bound memory, and pace nothing.
const (
	awaitedPerCall = 1 << 16
	bodiesPerPull  = 1024
	pullsAtOnce    = 2 // of each call
)

// gatherAwaited fetches the rest.
func (b *Bins) gatherAwaited(l *replica.Link) error {
	var found atomic.Bool
	err := store.AwaitedBins{Of: b.store}.Take(awaitedPerCall, func(ids []mailbox.ContentID) error {
		found.Store(true)
		missing, err := body.MissingRetained(b.opts.Bodies, ids)
		if err != nil {
			return err
		}
		var pulls errgroup.Group
		pulls.SetLimit(pullsAtOnce)
		for some := range slices.Chunk(missing, bodiesPerPull) {
			pulls.Go(func() error {
				if b.isCrowded() {
					return nil
				}
				pins, err := l.Pull(l.Context(), some)
				body.ReleaseAll(pins)
				return err
			})
		}
		return pulls.Wait()
	})
	if err != nil || !found.Load() {
		return err
	}
	return b.store.Sync()
}
