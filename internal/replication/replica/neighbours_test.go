package replica_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// inEachStep has a side call hook at the start of each step. It comes before the sides start.
func inEachStep(r *rig.Rig, side int, hook func(account string)) {
	r.Tweak = func(o *node.Options) {
		if int(o.Side) != side {
			return
		}
		o.ValidityOffset = func(account string) uint32 {
			hook(account)
			return 0
		}
	}
}

func TestABugInOneStepOfABatchSparesItsNeighbours(t *testing.T) {
	for n := range 8 {
		side, fatal := n%2, int32(1+n/2)
		t.Run(fmt.Sprint("side ", side, ", call ", fatal), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				var left atomic.Int32
				inEachStep(r, side, func(account string) {
					if account == "u23" && left.Add(-1) == 0 {
						panic("a bug")
					}
				})
				splitMany(r, 40)
				r.Wire.SetRoundTrip(2 * leg)
				left.Store(fatal)
				r.Rejoin()
				r.Await("that call, or the last", func() bool { return left.Load() <= 0 || r.Sides[side].Status().CaughtUp })
				if left.Load() > 0 { // the catch-up has needed fewer
					r.Must(r.Send(1-side, "u23", "one more", 10))
				}
				r.Await("the bug", func() bool { return slices.Equal(r.Sides[side].Status().Aside, []string{"u23"}) })
				r.Await("another try", func() bool { return len(r.Sides[rig.A].Status().Aside)+len(r.Sides[rig.B].Status().Aside) == 0 })
				r.ConvergeWithin(1)
			})
		})
	}
}

// One account's steps are slow, as a deep and cold one's are on a slow disk.
func TestASlowAccountInABatchDelaysNoNeighboursMail(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		var slow atomic.Bool
		began := make(chan struct{})
		inEachStep(r, rig.A, func(account string) {
			if account == "u13" && slow.CompareAndSwap(true, false) {
				close(began)
				time.Sleep(5 * time.Second)
			}
		})
		splitMany(r, 40)
		r.Wire.SetRoundTrip(2 * leg)
		slow.Store(true)
		r.Wire.Repair()
		<-began
		r.Quickly("the mail of the account after it", func() error { return r.Send(rig.A, "u14", "new", 10) })
		r.Quickly("the mail of the account before it", func() error { return r.Send(rig.A, "u12", "new", 10) })
		r.ConvergeWithin(1)
	})
}

func TestACatchUpOfMailKeepsNoAccountInMemory(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Part()
		for i := range 100 {
			r.Must(r.Send(rig.A, fmt.Sprint("u", i), "kept", 30000))
		}
		r.Wire.Limit(1 << 20)
		r.Rejoin()
		r.Settle()
		kept := r.Sides[rig.B].KeptIdle()
		if kept != 0 {
			r.T.Errorf("%d accounts are kept in memory, and no client has used one", kept)
		}
	})
}
