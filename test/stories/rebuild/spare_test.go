package rebuild_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

func TestAnAdmissionThatBreaksOffLosesNothing(t *testing.T) {
	t.Parallel()
	for _, victim := range []int{a, b} {
		for after := time.Duration(0); after < 3*time.Second; after += 170 * time.Millisecond {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				snapshot := r.Image(b, 100)
				r.Must(r.Send(b, "u0", "after the snapshot", 100))
				r.Wire.Cut()
				r.Restart(b, snapshot)
				rig.Together(func(account string) {
					r.Must(r.Send(b, account, "on the spare", 100))
					r.Must(r.Read(b, account))
				})
				r.Wire.SetRoundTrip(60 * time.Millisecond)
				r.Wire.Repair()
				r.Admit(a)
				time.Sleep(after)
				r.Restart(victim, r.Sides[victim].FS)
				r.Await("the link", func() bool {
					for _, m := range r.Sides[a].Refused() {
						_ = r.Sides[a].AdmitMachine(m.Machine) // its last run may drop off the list just now
					}
					return r.Sides[a].Status().Linked && r.Sides[b].Status().Linked
				})
				r.Converge()
			})
		}
	}
}

// Bug J32.
func TestAMachineThatStandsByDefersADeliveryThatHadBegun(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		snapshot := r.Image(b, 100)
		r.Must(r.Send(b, "u0", "after the snapshot", 100))
		r.Wire.Cut()
		r.Restart(b, snapshot)
		r.Must(r.Read(b, "u0"))
		body, err := r.Sides[b].Receive(r.T.Context(), strings.NewReader("slow\n"))
		r.Must(err)
		defer body.Release()
		r.Wire.Repair()
		r.Await("it stands by", r.Sides[b].OutOfService)
		err = r.Sides[b].Deliver(r.T.Context(), backend.Delivery{Account: "u0", Body: body})
		if !errors.Is(err, backend.ErrOutOfService) {
			r.T.Errorf("the delivery ends with %v, though a hand-over may have passed its account", err)
		}
	})
}

// Bug J33.
func TestACloneOfAnIdlePairDeletesNothing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "precious", 100))
		r.Settle()
		time.Sleep(10 * time.Minute)
		clone := r.Image(b, 100)
		time.Sleep(65 * time.Second)
		r.Wire.Cut()
		r.Restart(a, r.Image(a, 0))
		r.Restart(b, clone)
		rig.MoveNamed(r, b, mailbox.Inbox, "", "precious")
		r.Wire.Repair()
		r.Admit(a)
		r.Settle()
		for side, s := range r.Sides {
			_, has, err := rig.Inbox(r.T.Context(), s.Node, "u0")
			if err != nil || len(has) != 1 {
				r.T.Errorf("side %d has %d messages (%v)", side, len(has), err)
			}
		}
	})
}

// Bug V11.
func TestADrillThatReplacesItsCloneOfAnIdlePairDeletesNothing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "u0", "precious", 100))
		r.Settle()
		time.Sleep(10 * time.Minute)
		copied := r.Image(b, 100)
		r.Must(copied.RemoveAll("/state"))
		time.Sleep(10 * time.Minute)
		r.Wire.Cut()
		production := r.Image(b, 100)
		r.Restart(b, copied)
		for _, side := range []int{a, b} {
			r.Restart(side, vfs.NewCrashableMem())
			r.Wire.Repair()
			r.Settle()
			time.Sleep(time.Minute)
		}
		r.Wire.Cut()
		rig.MoveNamed(r, a, mailbox.Inbox, "", "precious")

		r.Restart(b, production)
		r.Wire.Repair()
		time.Sleep(time.Minute)
		_, has, err := rig.Inbox(r.T.Context(), r.Sides[b].Node, "u0")
		if err != nil || len(has) != 1 || len(r.Sides[b].Refused()) != 1 {
			r.T.Errorf("the real b has %d messages (%v), and refuses %v", len(has), err, r.Sides[b].Refused())
		}
	})
}

// Bug E23.
func TestASnapshotIsRebuiltWithAPeerThatWasResumedInMidRebuild(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		for i := range 100 {
			r.Must(r.Send(b, fmt.Sprint("m", i), fmt.Sprint(i), 10))
		}
		rig.SaveDraft(r, "before")
		snapshot := r.Image(b, 100)
		rig.SaveDraft(r, "later")
		r.Wire.Limit(16 << 10)
		r.Restore(a, vfs.NewCrashableMem())
		r.Start(a)
		r.AwaitLink()
		rig.ExpectDrafts(r, "in the rebuild", "before", "later")
		r.Stop(b)
		r.Wire.Limit(0)
		time.Sleep(rig.Bound)
		r.Must(r.Sides[a].Resume())
		if !hasMail(r, a, "later") {
			t.Fatal("the resumed side lacks mail that had crossed")
		}

		r.Restart(b, snapshot)
		r.Settle()
		rig.ExpectDrafts(r, "with the snapshot", "before", "later")
		rig.ExpectGaps(r, "with the snapshot", 1)
	})
}
