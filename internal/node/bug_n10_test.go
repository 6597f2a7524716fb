package node_test

// On a narrow link with one queue, a burst holds up the heartbeats and keepalives that come behind it. At 16 KB/s the first window
// of a catch-up takes 4 s, and some pushed bodies 8. The link ended, though bytes were crossing all the while.

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

func burstOnANarrowLink(t *testing.T, messages int) {
	story(t, func(r *rig) {
		stock(r)
		time.Sleep(5 * time.Second)
		r.wire.limit(16 << 10)
		r.wire.oneQueue.Store(true)
		r.keepsTheLink(func() {
			var senders sync.WaitGroup
			for i := range messages {
				senders.Go(func() { r.must(r.send(a, fmt.Sprint("m", i), "burst", 20_000*(1-min(i%20, 1)))) })
			}
			senders.Wait()
			time.Sleep(time.Minute)
		})
		r.wire.limit(0)
		r.convergeWithin(0)
	})
}

func TestBugN10ABurstEndsNoNarrowLink(t *testing.T) {
	t.Parallel()
	burstOnANarrowLink(t, 300)
}

// New work was not paced, so enough of it made a queue that outlasted any patience.
func TestBugN10ABurstOfOverHalfAMinuteEndsNoNarrowLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	burstOnANarrowLink(t, 5000)
}

// Only signals cross, on a link too long for detours. A busy store's notices passed for a queue, and clients waited half a minute.
func TestBugN10NoticesThatCrossPromptlyKeepNoStuckLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.wire.setRoundTrip(450 * time.Millisecond)
		time.Sleep(bound)
		mail := r.every(time.Second/200, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(a, fmt.Sprint("m", i%200), fmt.Sprint(i), 100)) })
		})
		time.Sleep(time.Second)
		r.wire.holdUpAllButSignals(a, 12*time.Second)
		time.Sleep(10 * time.Second)
		if r.sides[b].Status().Linked {
			r.t.Error("the link lives")
		}
		mail()
		r.wire.setRoundTrip(0)
		r.converge()
	})
}
