package link_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

const (
	roundTrip = 20 * time.Millisecond
	// atOnce is less than any wait for the peer.
	atOnce = roundTrip / 2
)

// inUse leaves an account with mail, which a client of each of these sides has seen.
func inUse(r *rig.Rig, account string, sides ...int) {
	r.Wire.SetRoundTrip(roundTrip)
	r.Must(r.Send(a, account, "first", 10))
	time.Sleep(rig.Bound)
	for _, side := range sides {
		r.Must(r.Read(side, account))
	}
	r.Settle()
}

func TestAResetHoldsUpNoReaderOfWhatBothSidesHave(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		inUse(r, account, a, b)
		r.Wire.Cut()
		time.Sleep(time.Second)
		r.InTime(atOnce, "a look", func() error { return r.Current(a, account) })
		r.Rejoin()
		r.ConvergeWithin(0)
	})
}

func TestANoticeOutlastsAReset(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		inUse(r, account, a, b)
		r.Wire.HoldUpAllButSignals(b, time.Second)
		r.Must(r.Send(b, account, "noticed", 10))
		r.Wire.Cut()
		time.AfterFunc(time.Second/2, r.Wire.Repair)
		r.Must(r.Current(a, account))
		r.ConvergeWithin(0)
	})
}
