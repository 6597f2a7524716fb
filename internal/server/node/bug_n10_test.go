package node_test

// On a narrow link with one queue, a burst holds up the heartbeats and keepalives that come behind it. At 16 KB/s the first window
// of a catch-up takes 4 s, and some pushed bodies 8. The link ended, though bytes were crossing all the while.

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

func n10Burst(t *testing.T, messages int) {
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
	n10Burst(t, 300)
}

// New work was not paced, so enough of it made a queue that outlasted any patience.
func TestBugN10ABurstOfOverHalfAMinuteEndsNoNarrowLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	n10Burst(t, 5000)
}
