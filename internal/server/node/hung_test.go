package node_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/frontend/backend"
)

// No mail arrives, so nothing asks b's disk to sync.
func TestADiskThatHangsWhileItIsOnlyReadHoldsUpNoClientOfThePeer(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a body that only it has", func(r *rig, account string) {
		time.Sleep(time.Minute)
		r.damageBody(a, account, "old 0")
		cured := make(chan struct{})
		cure := sync.OnceFunc(func() { close(cured) })
		defer cure()
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && (syncs(op, metadata) || syncs(op, bodies) || op.Kind == errorfs.OpFileReadAt) {
				<-cured
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
		defer cancel()
		r.promptly("a read", func() error {
			if _, _, err := inbox(ctx, r.sides[a].Node, account); !errors.Is(err, backend.ErrWithdrawn) {
				return err
			}
			return nil
		})
		cure()
		r.awaitLosses(a, 0, 0)
		r.convergeWithin(1)
	})
}
