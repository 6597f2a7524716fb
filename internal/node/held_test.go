package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Bug S31.
func TestAReplacedMachineHandsOverItsHeldMail(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.setHold("held", true)
		r.part()
		for _, account := range []string{"held", "held since", "free"} {
			r.sendAndDelete(b, account, "only on b, "+account, 2, 100)
		}
		old := r.image(b, 100)
		r.restart(b, vfs.NewCrashableMem())
		r.wire.repair()
		r.settle()
		r.setHold("held since", true)

		successor := r.sides[b].disk
		r.restart(b, old)
		time.Sleep(time.Minute)
		r.restart(b, successor)
		r.settle()
		for _, account := range []string{"held", "held since"} {
			r.wantBinned("after the old machine's visit", account, 2, 2)
			r.wantBinsReadable(account)
		}
		r.wantBinned("with no hold", "free", 0, 0)
	})
}
