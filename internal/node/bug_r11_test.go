package node_test

// A follower acknowledges a delivery, or shows it, without the UID that the leader has given it. If the link fails just then, each side
// shows it under a UID of its own, and the join gives it a third.

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugR11ADeliveryThatIsCrossingAtTheCutGetsOneNewUID(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	for _, after := range []time.Duration{farAway / 4, farAway * 3 / 4} { // the first is the control: its fact has not arrived
		t.Run(fmt.Sprint("a cut after ", after), func(t *testing.T) {
			story(t, func(r *rig) {
				stock(r)
				account := accountAt(b)
				r.wire.setRoundTrip(farAway)
				time.AfterFunc(after, r.wire.cut)
				r.must(r.send(a, account, "crossing", 10))
				time.Sleep(bound)
				for side := range r.sides {
					r.readWhatIsLeft(side, account)
				}
				r.rejoin()
				r.convergeWithin(1)
			})
		})
	}
}
