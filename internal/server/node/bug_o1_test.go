package node_test

// While a's new disk is being rebuilt, b has the only copy of every account that it has yet to resupply, and none of that is in its log.
// If b then starts once without its disk, or is replaced, the sides salvage what a has, and that ends the rebuild. When b's disk comes
// back, whole, it counts as merely old: it hands over its log, and is emptied. A machine that has been replaced says that it has handed
// over all that it held. No loss is known.

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

const o1Accounts = 1000

// o1Interrupt stops b a second into the rebuild of a's disk, and returns b's machine as it is then.
func o1Interrupt(r *rig) *vfs.MemFS {
	r.pair()
	for i := range o1Accounts {
		r.must(r.send(b, fmt.Sprint("m", i), fmt.Sprint(i), 1000))
	}
	r.settle()
	r.wire.limit(128 << 10)
	r.restore(a, vfs.NewCrashableMem())
	r.start(a)
	r.awaitLink()
	time.Sleep(time.Second)
	r.stop(b)
	r.wire.limit(0)
	return r.image(b, 100)
}

func o1Count(r *rig, side int) (n int) {
	for i := range o1Accounts {
		n += len(r.readWhatIsLeft(side, fmt.Sprint("m", i)).messages)
	}
	return n
}

func TestBugO1AStartWithoutItsDiskDuringThePeersRebuildCostsNoMail(t *testing.T) {
	t.Parallel()
	for name, unmounted := range map[string]bool{"control: b is only restarted": false, "b starts once on the bare mount point": true} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				machine := o1Interrupt(r)
				if unmounted {
					r.restore(b, vfs.NewCrashableMem())
					r.start(b)
					time.Sleep(time.Minute)
				}
				r.restore(b, machine)
				r.start(b)
				r.settle()
				time.Sleep(2 * time.Minute)
				if n, s := o1Count(r, b), r.sides[b].Status(); n < o1Accounts {
					t.Errorf("b's disk came back with all %d messages, and %d are left, with %d bytes of bodies. It knows of the losses %+v",
						o1Accounts, n, s.Bodies.Bytes, s.Losses)
				}
			})
		})
	}
}

func TestBugO1AMachineThatWasReplacedDuringThePeersRebuildHandsOverItsMail(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	story(t, func(r *rig) {
		machine := o1Interrupt(r)
		time.Sleep(bound)
		r.must(r.sides[a].Resume())
		r.restart(b, vfs.NewCrashableMem())
		r.settle()

		r.restart(b, machine)
		time.Sleep(2 * time.Minute)
		s := r.sides[b].Status()
		if done := r.sides[b].Replaced() && s.Backlog.Changes+s.Backlog.Messages == 0; done {
			if n := o1Count(r, a); n < o1Accounts {
				t.Errorf("the replaced machine has nothing left to hand over, and may be switched off, but side a has %d of its %d messages", n, o1Accounts)
			}
		}
	})
}
