package moves_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug VB1. Each account leaves at another moment of the sides' copying of its held mail.
func TestAnAccountThatHasLeftKeepsNoHeldMailThatWasCrossing(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Wire.SetRoundTrip(20 * time.Millisecond)
		for wait := time.Duration(0); wait < 300*time.Millisecond; wait += 5 * time.Millisecond {
			account := fmt.Sprint("ann", wait)
			r.SetHold(account, true)
			r.SendAndDelete(a, account, "evidence", 1, 100)
			time.Sleep(wait)
			r.Must(r.Sides[mailbox.Home(account)].Install(r.T.Context(), account, rig.VacateAccount))
			r.Settle()
			time.Sleep(time.Second)
			r.WantBinned(fmt.Sprint("after ", wait), account, 0, 0)
		}
	})
}
