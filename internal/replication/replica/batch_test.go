package replica_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

const leg = 50 * time.Millisecond

// The joins stop at each of their legs in turn, with the peer's last message waiting for a worker.
func TestAClientTakesItsAccountOutOfABatch(t *testing.T) {
	for legs := range 6 {
		for n := range 4 {
			side, home := n%2, n/2
			t.Run(fmt.Sprint(legs, " legs, side ", side, ", home ", home), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) { lookBehindABatch(r, legs, side, rig.AccountAt(home)) })
			})
		}
	}
}

func lookBehindABatch(r *rig.Rig, legs, side int, account string) {
	r.Pair()
	r.DeliverApart(rig.A, account, 1)
	r.Wire.SetRoundTrip(2 * leg)
	r.Rejoin()
	time.Sleep(time.Duration(legs) * leg)
	resumeA, resumeB := r.Sides[rig.A].StopBatches(), r.Sides[rig.B].StopBatches()
	time.Sleep(time.Second)

	ctx, cancel := context.WithTimeout(r.T.Context(), rig.LinkedBound)
	defer cancel()
	_, shown, err := rig.Inbox(ctx, r.Sides[side].Node, account)
	if err != nil || len(shown) != 1 {
		r.T.Errorf("the client saw %d messages, with error %v", len(shown), err)
	}
	resumeA()
	resumeB()
	r.ConvergeWithin(0)
}

// splitMany gives so many accounts mail on both sides while they are apart. Clients see some of it.
func splitMany(r *rig.Rig, accounts int) {
	r.Pair()
	r.Part()
	for i := range accounts {
		for side := range 2 {
			r.Must(r.Send(side, fmt.Sprint("u", i), fmt.Sprint("kept ", side), 10))
			if i>>side&1 == 1 {
				r.Must(r.Read(side, fmt.Sprint("u", i)))
			}
		}
	}
}

func TestAnAccountThatOnlyACatchUpCameForIsNotKeptInMemory(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		const accounts = 100
		r.Pair()
		r.Part()
		for i := range accounts {
			h := r.Sides[rig.A].Open(fmt.Sprint("u", i))
			r.Must(h.Subscribe(r.T.Context(), "News", true))
			h.Close()
		}
		r.Rejoin()
		r.Settle()
		r.Must(r.Read(rig.B, "u7"))
		r.Settle()
		kept := r.Sides[rig.B].KeptIdle()
		if kept != 1 {
			r.T.Errorf("%d accounts are kept in memory, and a client has used one", kept)
		}
	})
}

func TestALossOfPowerAtAnyLegOfABatchLosesNothing(t *testing.T) {
	for legs := range 6 {
		t.Run(fmt.Sprint(legs), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				splitMany(r, 40)
				r.Wire.SetRoundTrip(2 * leg)
				r.Rejoin()
				time.Sleep(time.Duration(legs) * leg)
				r.Wire.Cut()
				images := [...]*vfs.MemFS{r.Image(rig.A, 0), r.Image(rig.B, 0)}
				for side, image := range images {
					r.Restart(side, image)
				}
				r.Rejoin()
				r.ConvergeWithin(1)
			})
		})
	}
}
