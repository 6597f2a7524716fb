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

// Bug MU1. Side b hears nothing, so it soon sends new mail's records without their bodies.
func TestASideThatIsNotHeardHoldsUpNoReaderOfItsOwn(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "MU1", `a read on a at \S+ took \S+, with error `) {
		return
	}
	rig.AtEachHome(t, "a read on a", func(r *rig.Rig, account string) {
		defer keepsTo(r, a, account)()
		time.Sleep(rig.Bound)
		r.Wire.HoldUp(a, rig.Bound)
		time.Sleep(soon)
		r.Must(r.Send(b, "another", "whose body b never hears of again", 4000))
		time.Sleep(2 * soon)
		r.Must(r.Send(b, account, "new", 4000))
		time.Sleep(roundTrip)
		r.InTime(leaseGap, "a read on a", func() error { return r.Read(a, account) })
		r.Converge()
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
		const many = 300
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
