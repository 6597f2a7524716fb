package node_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADiskThatIsLostBesideAClearWitnessRenumbersNothing(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.awaitClearWitness(b)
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

func (r *rig) awaitClearWitness(side int) {
	r.t.Helper()
	r.await("a clear witness", func() bool { return r.sides[side].Disk().Clear })
}

// b has served alone, so its witness is set. It clears by itself once a has heard of that.
func TestAWitnessIsClearOnlyWhileThePeerKnowsAllThatItsSideHasShown(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a new disk", func(r *rig, account string) {
		r.awaitClearWitness(b)
		r.part()
		r.must(r.send(b, account, "apart", 100))
		r.must(r.read(b, account))
		r.restart(b, r.image(b, 0))
		if time.Sleep(time.Minute); r.sides[b].Disk().Clear {
			r.t.Error("the witness is clear, though only b knows what it has shown")
		}
		r.rejoin()
		r.promptly("clearing the witness", func() error {
			r.awaitClearWitness(b)
			return nil
		})

		r.restore(b, vfs.NewCrashableMem())
		r.must(r.send(a, account, "during the repair", 100))
		r.must(r.read(a, account))
		r.start(b)
		r.convergeWithin(0)
	})
}
