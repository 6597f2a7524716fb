package node_test

// A side that is apart finds a body damaged, and withdraws its UID, so clients drop the message. The operator then replaces that
// rotting disk, or its metadata is found damaged too. The peer never hears of the withdrawal, so the message is back under its old UID,
// below the UIDNEXT that those clients saw. Nobody deleted it, and a client that follows UIDNEXT, as mbsync does, never fetches it again.

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBugK9AUIDThatWasWithdrawnForADamagedBodyNeverComesBack(t *testing.T) {
	t.Parallel()
	playWithdrawals(t, []withdrawalCase{
		{"control: a restart", func(r *rig) { r.restart(b, r.sides[b].disk) }},
		{"the metadata is damaged too", func(r *rig) {
			r.stop(b)
			r.must(r.sides[b].disk.RemoveAll("/data/meta"))
			r.restart(b, r.sides[b].disk)
		}},
	})
}

func TestBugK9AUIDThatAReplacedDiskHadWithdrawnNeverComesBack(t *testing.T) {
	t.Parallel()
	playWithdrawals(t, []withdrawalCase{
		{"the disk is replaced", func(r *rig) {
			r.restore(b, vfs.NewCrashableMem())
			r.start(b)
		}},
		{"the empty disk is restarted before it has met its peer", func(r *rig) {
			r.restore(b, vfs.NewCrashableMem())
			r.start(b)
			r.restart(b, r.sides[b].disk)
		}},
		{"the power fails, and the disk is replaced", func(r *rig) {
			image := r.image(b, 0)
			r.stop(b)
			r.sides[b].disk = image
			r.restore(b, vfs.NewCrashableMem())
			r.start(b)
		}},
	})
}

// What is left of bug K9 is a limit.
func TestAUIDThatOnlyALostMachineHadWithdrawnComesBackWithItsMessage(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.must(r.send(a, "u0", "rotten on b", 2000))
		r.settle()
		before, had, err := inbox(r.t.Context(), r.sides[b].Node, "u0")
		r.must(err)
		r.part()
		r.damageBody(b, "u0", "rotten on b")
		if left := r.readWhatIsLeft(b, "u0"); left.Messages != before.Messages-1 {
			r.t.Fatalf("b shows %d of %d messages", left.Messages, before.Messages)
		}
		r.restart(b, vfs.NewCrashableMem())
		r.wire.repair()
		r.settle()
		for side, s := range r.sides {
			after, has, err := inbox(r.t.Context(), s.Node, "u0")
			r.must(err)
			if after.Ref != before.Ref || !slices.EqualFunc(had, has, func(x, y shown) bool { return x.UID == y.UID && nameOf(x.text) == nameOf(y.text) }) {
				r.t.Errorf("side %d does not show each message under its first UID", side)
			}
		}
	})
}

// More than a sector of the witness has room for.
func TestBugK9NoneOfManyUIDsThatAReplacedDiskHadWithdrawnComesBack(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		const rotten = 99
		r.pair()
		for i := range rotten {
			r.must(r.send(a, "u0", fmt.Sprintf("rotten %02d", i), 2000))
		}
		r.settle()
		r.part()
		for i := range rotten {
			r.damageBody(b, "u0", fmt.Sprintf("rotten %02d", i))
		}
		r.readWhatIsLeft(b, "u0")
		r.restore(b, vfs.NewCrashableMem())
		r.start(b)
		r.wire.repair()
		r.converge()
	})
}

type withdrawalCase struct {
	name string
	then func(*rig)
}

func playWithdrawals(t *testing.T, cases []withdrawalCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			story(t, func(r *rig) {
				stock(r)
				r.must(r.send(a, "u0", "rotten on b", 2000))
				r.settle()
				r.part()
				r.damageBody(b, "u0", "rotten on b")
				r.readWhatIsLeft(b, "u0")
				c.then(r)
				r.wire.repair()
				r.converge()
			})
		})
	}
}
