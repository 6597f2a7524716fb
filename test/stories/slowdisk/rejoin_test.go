package slowdisk_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug SW1. The link comes up at any moment between two of the slow side's syncs, and of its clients' commands.
func TestAMeetingWithASlowDiskDelaysNoPollForLong(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, roundTrip := range []time.Duration{0, 20 * time.Millisecond} {
		for late := time.Duration(0); late < 3*time.Second; late += 375 * time.Millisecond {
			rig.AtEachHome(t, fmt.Sprint("round trip ", roundTrip, ", later by ", late), func(r *rig.Rig, account string) {
				r.Wire.SetRoundTrip(roundTrip)
				cure, stop := r.Stall(1500*time.Millisecond, rig.Metadata, rig.Bodies), useBothSides(r, account, rig.Bound, 1)
				r.Wire.Cut()
				time.Sleep(5*time.Second + late)
				r.Rejoin()
				r.KeepsTheLink(func() { time.Sleep(10 * time.Second) })
				cure()
				stop()
				r.Converge()
			})
		}
	}
}
