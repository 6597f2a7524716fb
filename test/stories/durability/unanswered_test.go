package durability_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug WS2.
func TestMetadataThatIsLostBeforeAnAnswerLeavesNoGap(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		useVolumes(r, "/one")
		rig.Stock(r)
		r.Wire.SetRoundTrip(600 * time.Millisecond) // a notice's receipt takes so long
		time.Sleep(10 * time.Second)
		r.Wire.HoldUpAllButSignals(b, time.Minute)
		answered := make(chan error, 2)
		go func() { answered <- r.Send(b, "u0", "makes the peer late", 100) }()
		time.Sleep(1050 * time.Millisecond)
		go func() { answered <- r.Send(b, "u1", "unanswered", 100) }()
		time.Sleep(125 * time.Millisecond)
		if len(answered) > 0 {
			r.T.Fatal("a delivery was answered")
		}
		left := r.Image(b, 100)
		r.Wire.Cut()
		r.Stop(b)
		r.Sides[b] = &rig.Server{FS: left}
		r.Wire.HoldUpAllButSignals(b, 0)
		r.Wire.SetRoundTrip(0)
		r.Wire.Repair()
		swapMetadata(r, "/empty", "/lost")
		r.Settle()
		rig.ExpectGaps(r, "after the rebuild", 0)
	})
}
