package replica_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

const leg = 50 * time.Millisecond

// The joins stop at each of their legs in turn, with the peer's last message waiting for a worker.
func TestAClientTakesItsAccountOutOfABatch(t *testing.T) {
	for legs := -1; legs < 6; legs++ {
		for n := range 4 {
			side, home := n%2, n/2
			t.Run(fmt.Sprint(legs, " legs, side ", side, ", home ", home), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					resume := stopAJoin(r, legs, rig.AccountAt(home))
					lookWithin(r, rig.LinkedBound, side, rig.AccountAt(home))
					resume()
				})
			})
		}
	}
}

// stopAJoin gives side a one message while apart, and stops both sides' batches so many legs after its bid has arrived.
// That leaves when side b's roll has come, a leg after side b has the link. With -1 legs it is on its way.
func stopAJoin(r *rig.Rig, legs int, account string) (resume func()) {
	r.Pair()
	r.DeliverApart(rig.A, account, 1)
	r.Wire.SetRoundTrip(2 * leg)
	r.Wire.Repair()
	r.Await("side b's link", func() bool { return r.Sides[rig.B].Status().Linked })
	time.Sleep(time.Duration(2+legs)*leg + leg/4)
	resumeA, resumeB := r.Sides[rig.A].StopBatches(), r.Sides[rig.B].StopBatches()
	time.Sleep(time.Second)
	return func() {
		resumeA()
		resumeB()
		r.ConvergeWithin(0)
	}
}

func lookWithin(r *rig.Rig, limit time.Duration, side int, account string) {
	ctx, cancel := context.WithTimeout(r.T.Context(), limit)
	defer cancel()
	h := r.Sides[side].Open(account)
	defer h.Close()
	status, err := h.Status(ctx, mailbox.Inbox)
	if err != nil || status.Messages != 1 {
		r.T.Errorf("the client saw %d messages, with error %v", status.Messages, err)
	}
}

// wantNoMailYet shows that a join has stopped before side b stored anything.
func wantNoMailYet(r *rig.Rig, account string) {
	r.Must(r.Sides[rig.B].Peek(account, func(l *ledger.Ledger) {
		if l.Messages != 0 {
			r.T.Error("the join has got too far")
		}
	}))
}

func TestAVerdictThatWaitsForABatchCostsAClientNoRoundTrip(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(rig.A)
		resume := stopAJoin(r, -1, account)        // home's verdict comes with its bid
		defer r.Sides[rig.B].Open(account).Close() // a new session's interest takes a round trip of its own
		time.Sleep(3 * leg)
		wantNoMailYet(r, account)
		lookWithin(r, leg, rig.B, account)
		resume()
	})
}

func TestAVerdictThatWaitsForABatchCostsANewSessionOneRoundTrip(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(rig.A)
		resume := stopAJoin(r, -1, account)
		wantNoMailYet(r, account)
		lookWithin(r, 3*leg, rig.B, account)
		resume()
	})
}

// Side a's account is locked, as by a step that waits for a slow disk.
func TestABacklogThatLingersNeedsNoStepToReachThePeersClient(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(rig.B)
		resume := stopAJoin(r, 0, account)
		wantNoMailYet(r, account)
		r.Must(r.Sides[rig.A].Peek(account, func(*ledger.Ledger) { lookWithin(r, rig.LinkedBound, rig.B, account) }))
		resume()
	})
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
				time.Sleep(time.Duration(legs)*leg + leg/4)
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

// Nothing else crosses the new link, so nothing else would flush its queue.
func TestABatchThatOutlivesItsLinkHoldsNothingOfTheNext(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		join := r.Sides[rig.A].LateBatch()
		r.Part()
		r.Rejoin()
		r.Settle()
		time.Sleep(time.Second)
		join("late")
		r.Await("the join", func() bool { return r.Sides[rig.A].HasJoined("late") })
	})
}
