package rebuild_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
)

func wantMissed(r *rig.Rig, when string, want int64) {
	r.T.Helper()
	r.Restart(b, r.Image(b, 0))
	if lost := must.Get(r.Sides[b].LostMail(r.T.Context(), ""))(r.T); lost.Missed != want {
		r.T.Errorf("%s, %d messages are said to be on a lost disk, want %d", when, lost.Missed, want)
	}
}

// Bug RB8.
func TestTheMailThatALostDiskTookAloneIsReportedUntilItIsBackOrGivenUp(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"it has crossed", "the disk is back", "it is given up"} {
		rig.Story(t, func(r *rig.Rig) {
			rig.Stock(r)
			r.DeliverApart(b, "u0", 3)
			want := int64(3)
			if end == "it has crossed" {
				r.Rejoin()
				r.Settle()
				r.Wire.Cut()
				want = 0
			}
			r.Stop(b)
			lost := r.Image(b, 100)
			r.Restore(b, vfs.NewCrashableMem())
			r.Start(b)
			wantMissed(r, "on an empty disk", want)
			r.Rejoin()
			r.Settle()
			wantMissed(r, "after the rebuild", want)
			r.Settle()
			rig.ExpectGaps(r, "after the rebuild", 0)
			switch end {
			case "the disk is back":
				r.Restore(b, lost)
				r.Start(b)
			case "it is given up":
				must.Get(r.Sides[b].Acknowledge(r.T.Context(), "", false))(r.T)
			}
			r.Settle()
			wantMissed(r, "once "+end, 0)
		})
	}
}
