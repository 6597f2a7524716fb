package node_test

// A side can't open an account until the peer has bid, and nothing limits that wait. So a peer whose reads hang
// must say goodbye, or the healthy side's clients would wait for as long as that lasts.

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestBugZ12APeerWhoseReadsHangDelaysNoClientForLong(t *testing.T) {
	t.Parallel()
	for name, hang := range map[string]time.Duration{"control: slow reads": 10 * time.Millisecond, "reads that hang": time.Hour} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				stock(r)
				for range 2 { // the second start has none of the account in memory
					r.restart(b, r.sides[b].disk)
					r.settle()
				}
				time.Sleep(10 * time.Second)
				cured := make(chan struct{})
				defer close(cured)
				r.inject(func(side int, op errorfs.Op) error {
					if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
						select {
						case <-cured:
						case <-time.After(hang):
						}
					}
					return nil
				})
				r.must(r.send(a, "u0", "new", 100))
				r.promptly("a listing on a", func() error {
					ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
					defer cancel()
					h := r.sides[a].Open("u0")
					defer h.Close()
					_, err := h.Status(ctx, mailbox.Inbox)
					return err
				})
			})
		})
	}
}
