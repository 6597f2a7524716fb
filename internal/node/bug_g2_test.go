package node_test

// A hello has an item for each start of either side. After a day of failed starts it took a narrow link longer than any greeting may last.

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/store"
)

func TestBugG2SidesThatHaveStartedVeryOftenLinkOnANarrowLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		saveDraft(r, "kept")
		r.stop(b)
		s := must.Get(store.Open(store.Options{FS: r.sides[b].disk, Dir: "/data", Witness: "/state/witness", Side: mailbox.B, Log: slog.New(slog.DiscardHandler)}))(r.t)
		must.Get(s.Update(func(d *protocol.Disk) error {
			starts := make([]ledger.Position, 40_000)
			for i := range starts {
				starts[i] = ledger.Position{Epoch: rand.Uint64(), Seq: 2}
			}
			d.Epochs = slices.Insert(d.Epochs, len(d.Epochs)-1, starts...)
			return nil
		}))(r.t)
		r.must(s.Close())

		r.wire.limit(32 << 10)
		link := func(when string) {
			time.Sleep(2 * time.Minute)
			if !r.sides[a].Status().CaughtUp || !r.sides[b].Status().CaughtUp {
				r.t.Fatalf("%s, the sides have not caught up", when)
			}
		}
		r.restart(b, r.sides[b].disk)
		link("when only b knows of those starts")
		r.restore(b, vfs.NewCrashableMem())
		r.start(b)
		link("when only a does")
		r.restart(b, r.sides[b].disk)
		link("when both do")
		expectDrafts(r, "in the end", "kept")
	})
}
