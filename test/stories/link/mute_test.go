package link_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// mailWithoutItsBody has b take some once it has heard nothing for so long that it sends only the records. Then a client of a's reads.
func mailWithoutItsBody(r *rig.Rig, account string) {
	time.Sleep(rig.Bound)
	r.Wire.HoldUp(a, rig.Bound)
	time.Sleep(soon)
	r.Must(r.Send(b, "another", "whose body b never hears of again", 4000))
	time.Sleep(2 * soon)
	r.Must(r.Send(b, account, "new", 4000))
	time.Sleep(roundTrip)
	r.InTime(leaseGap, "a read on a", func() error { return r.Read(a, account) })
	r.Converge()
}

// Bug MU1.
func TestASideThatIsNotHeardHoldsUpNoReaderOfItsOwn(t *testing.T) {
	rig.Long(t)
	rig.AtEachHome(t, "a read on a", func(r *rig.Rig, account string) {
		defer keepsTo(r, a, account)()
		mailWithoutItsBody(r, account)
	})
	rig.AtEachHome(t, "with no election on this link", func(r *rig.Rig, account string) {
		defer keepsTo(r, a, account)()
		r.Restart(b, r.Sides[b].FS)
		r.Settle()
		mailWithoutItsBody(r, account)
	})
}

// Bug MU1. The records come while the account has no client, and so are taken.
func TestASideThatIsNotHeardHoldsUpNoReaderWhoHasJustCome(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "MU1", `a read on a at \S+ took \S+, with error `) {
		return
	}
	rig.AtEachHome(t, "a read on a", func(r *rig.Rig, account string) {
		keepsTo(r, a, account)()
		mailWithoutItsBody(r, account)
	})
}

// Bug MU2. Side b hears nothing, but its long changes still leave as backlog. To a that looks like a queue ahead of the answers.
func TestABusyPeerThatHearsNothingHoldsUpNoDelivery(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "MU2", `a delivery on a at \S+ took \S+, with error <nil>`) {
		return
	}
	rig.AtEachHome(t, "a delivery on a", func(r *rig.Rig, account string) {
		inUse(r, account, a, b)
		const many = 1000 // a STORE of a few hundred is short
		for i := range many {
			r.Must(r.Send(b, "another", fmt.Sprint(i), 10))
		}
		defer keepsTo(r, b, "another")()
		time.Sleep(rig.Bound)
		r.Wire.HoldUp(a, time.Second)
		var clients sync.WaitGroup
		clients.Go(func() {
			time.Sleep(230 * time.Millisecond)
			r.Must(r.Mark(b, "another", "", mailbox.Flagged))
		})
		r.InTime(350*time.Millisecond, "a delivery on a", func() error { return r.Send(a, account, "new", 10) })
		clients.Wait()
		r.Converge()
	})
}
