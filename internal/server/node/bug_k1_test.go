package node_test

// A disk that turns up late, as a replaced machine or as a restored data folder, holds acknowledged mail that no other
// disk has. If its side has since been started eight times, or the other side has been rebuilt, the peer takes those
// changes for ones that it has had (ledger.Heard). It confirms them and drops them. The replaced machine then reports that
// it has handed over all that it held, and a restored folder is emptied. Nothing is logged.

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

// k1Strand leaves a delivery on b's disk alone, and returns that machine. A new one has taken its place.
func k1Strand(r *rig, sameMachine bool) (old *vfs.MemFS) {
	stock(r)
	r.part()
	r.must(r.send(b, "u0", "only on the old disk", 1000))
	r.sides[b].dead.Store(true)
	r.unplug(b)
	old = r.image(b, 100)
	if sameMachine {
		r.restore(b, vfs.NewCrashableMem())
		r.start(b)
	} else {
		r.restart(b, vfs.NewCrashableMem())
	}
	r.wire.repair()
	r.settle()
	return old
}

var k1Meanwhile = []struct {
	name string
	do   func(*rig)
}{
	{"control: nothing", func(*rig) {}},
	{"b is restarted eight times", func(r *rig) {
		for i := range 8 {
			r.restart(b, r.sides[b].disk)
			r.settle()
			r.must(r.send(b, "u0", fmt.Sprint("later ", i), 100))
			r.settle()
		}
	}},
	{"a recovers from damaged metadata", func(r *rig) {
		r.stop(a)
		r.must(r.sides[a].disk.RemoveAll("/data/meta"))
		r.restart(a, r.sides[a].disk)
		r.settle()
	}},
}

func k1Has(r *rig, side int, name string) bool {
	_, messages, err := inbox(r.t.Context(), r.sides[side].Node, "u0")
	r.must(err)
	for _, m := range messages {
		if nameOf(m.text) == name {
			return true
		}
	}
	return false
}

func TestBugK1AReplacedMachineThatSaysItHasHandedOverAllHasDoneSo(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, meanwhile := range k1Meanwhile {
		t.Run(meanwhile.name, func(t *testing.T) {
			story(t, func(r *rig) {
				old := k1Strand(r, false)
				meanwhile.do(r)
				r.restart(b, old)
				r.await("the hand-over", func() bool {
					s := r.sides[b].Status()
					return r.sides[b].Replaced() && s.Backlog.Changes+s.Backlog.Messages == 0
				})
				time.Sleep(bound)
				if !k1Has(r, a, "only on the old disk") {
					t.Error("the replaced machine has nothing left to hand over, and may be switched off, but side a lacks its mail")
				}
			})
		})
	}
}

func TestBugK1ADataFolderThatIsPutBackLosesNoMail(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, meanwhile := range k1Meanwhile {
		t.Run(meanwhile.name, func(t *testing.T) {
			story(t, func(r *rig) {
				old := k1Strand(r, true)
				meanwhile.do(r)
				r.restore(b, old)
				r.start(b)
				r.converge()
			})
		})
	}
}
