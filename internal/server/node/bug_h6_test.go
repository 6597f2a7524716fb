package node_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

// The first link of a side that has just started is reset at once. Its peer pauses, and the next link must come up before that side's lease has run out.
func resetAfterAStart(t *testing.T, roundTrip time.Duration) {
	atEachHome(t, fmt.Sprint("a round trip of ", roundTrip), func(r *rig, account string) {
		r.wire.setRoundTrip(roundTrip)
		r.stop(b)
		time.Sleep(bound)
		r.must(r.send(a, account, "during the outage", 10))
		r.must(r.read(a, account))
		for i := range 300 {
			r.must(r.send(a, fmt.Sprint("m", i), "backlog", 0))
		}
		r.restart(b, r.sides[b].disk)
		r.awaitLink()
		r.wire.repair()
		if err := r.current(b, account); err != nil {
			r.t.Errorf("both servers run, and the network is whole: %v", err)
		}
	})
}

func TestAResetJustAfterAStartShowsNothingStale(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	resetAfterAStart(t, 40*time.Millisecond)
}

func TestBugH6AResetJustAfterAStartOnALongLink(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	resetAfterAStart(t, 250*time.Millisecond)
}
