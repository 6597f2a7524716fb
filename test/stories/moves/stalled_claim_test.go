package moves_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug H7. Heartbeats still cross, so the link lasts however late the claims are.
func TestRivalMovesOnAStalledLinkLeaveOneMessage(t *testing.T) {
	t.Parallel()
	for _, to := range rivalTargets[:3] {
		for _, stall := range []time.Duration{700 * time.Millisecond, 4 * time.Second} {
			for _, after := range []time.Duration{0, 15 * time.Millisecond} { // before the claim, or before its release
				rig.Story(t, func(r *rig.Rig) {
					n := rivalMoves(r, to, after+time.Millisecond, func() {
						time.Sleep(after)
						r.Wire.HoldUpAllButSignals(a, stall)
						r.Wire.HoldUpAllButSignals(b, stall)
					})
					if links := r.Sides[a].Status().Links; n != 1 || links != 2 { // rivalMoves ends with a reset
						r.T.Errorf("to %v, stalled for %v after %v: there are %d messages, after %d links", to, stall, after, n, links)
					}
				})
			}
		}
	}
}
