package node_test

import (
	"fmt"
	"testing"
	"time"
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
	t.Parallel()
	resetAfterAStart(t, 250*time.Millisecond)
}

// Whenever the reset comes, and also if the network is only there late in the first lease.
func TestBugH6AResetAtAnyMomentAfterAStart(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const ms = time.Millisecond
	for _, path := range []struct {
		roundTrip, late time.Duration
		rate            int
	}{{roundTrip: 350 * ms}, {roundTrip: 100 * ms, rate: 20 << 10}, {roundTrip: 40 * ms, late: 1500 * ms}} {
		for reset := 100 * ms; reset < 1600*ms; reset += 200 * ms {
			atEachHome(t, fmt.Sprint(path, ", reset after ", reset), func(r *rig, account string) {
				r.wire.setRoundTrip(path.roundTrip)
				r.stop(b)
				r.part()
				r.must(r.send(a, account, "during the outage", 10))
				r.must(r.read(a, account))
				r.wire.limit(path.rate)
				r.restart(b, r.sides[b].disk)
				time.Sleep(path.late)
				r.wire.repair()
				time.Sleep(reset)
				r.wire.repair()
				r.must(r.current(b, account))
			})
		}
	}
}

// If the peer is heard and then gone for good, the wait ends, and deliveries have no part in it.
func TestASideThatHeardItsPeerOnceServesAloneInTheEnd(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for roundTrip, limit := range map[time.Duration]time.Duration{10 * time.Millisecond: bound, 350 * time.Millisecond: 2 * bound} {
		atEachHome(t, fmt.Sprint(roundTrip), func(r *rig, account string) {
			r.wire.setRoundTrip(roundTrip)
			r.restart(b, r.sides[b].disk)
			time.Sleep(2 * roundTrip)
			r.wire.cut()
			r.inTime(limit, "a delivery and a look", func() error {
				r.promptly("a delivery", func() error { return r.send(b, account, "new", 10) })
				return r.read(b, account)
			})
		})
	}
}
