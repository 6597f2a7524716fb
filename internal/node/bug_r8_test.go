package node_test

// One answer to a heartbeat renews a mature link's lease in full, however long the silence before it was. So a silence of nearly a
// lease, a moment's contact that is too short for a command, and a second silence keep a client waiting for two leases.

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugR8TwoSilencesWithAMomentBetweenThemDelayNoClientForLong(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	for _, first := range []time.Duration{500 * time.Millisecond, 1600 * time.Millisecond} { // the first is the control
		atEachHome(t, fmt.Sprint("a first silence of ", first), func(r *rig, account string) {
			c := r.login(account)
			r.wire.setRoundTrip(farAway)
			time.Sleep(2 * time.Second)
			silence := func(while time.Duration) {
				r.wire.holdUp(a, while)
				r.wire.holdUp(b, while)
			}
			silence(first)
			time.AfterFunc(first+farAway/2+10*time.Millisecond, func() { silence(5 * time.Second) })
			r.promptly("the command", func() error { return c.do(`STORE 1 +FLAGS (\Flagged)`) })
			time.Sleep(8 * time.Second)
			r.converge()
		})
	}
}
