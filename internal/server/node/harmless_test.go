package node_test

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/store"
)

func TestADiskThatIsLostBesideAClearWitnessRenumbersNothing(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.stop(b)
		s, err := store.Open(store.Options{FS: r.sides[b].disk, Dir: "/data", Witness: "/state/witness", Side: mailbox.B, Log: slog.New(slog.DiscardHandler)})
		r.must(err)
		s.ClearLiveMarks(s.MarksNoted())
		r.must(s.Close())

		r.wire.cut()
		r.restore(b, vfs.NewCrashableMem())
		r.start(b)
		r.restart(b, r.sides[b].disk) // the witness must still vouch for it
		time.Sleep(bound)
		together(func(account string) {
			r.must(r.send(a, account, "meanwhile", 100))
			r.must(r.read(a, account))
		})
		r.wire.repair()
		if r.converge(); r.renumberings() > 0 {
			t.Error("a message was renumbered")
		}
	})
}
