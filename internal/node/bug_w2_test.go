package node_test

// Bodies are pushed by what the path was last seen to carry: a quarter of a second's worth. If it
// has become a hundred times narrower meanwhile, heartbeats wait behind them for longer than any reprieve.

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugW2APathThatHasNarrowedAHundredfoldEndsNoLink(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	story(t, func(r *rig) {
		stock(r)
		r.wire.setRoundTrip(100 * time.Millisecond)
		time.Sleep(bound)
		burst := func(account string, pause time.Duration) {
			var senders sync.WaitGroup
			for i := range 60 {
				senders.Go(func() { r.must(r.send(a, account, fmt.Sprint(i), 50_000)) })
				time.Sleep(pause)
			}
			senders.Wait()
		}
		r.wire.limit(4 << 20)
		burst("wide", 25*time.Millisecond)
		r.settle()
		r.wire.limit(16 << 10)
		r.wire.oneQueue.Store(true)
		r.keepsTheLink(func() {
			burst("narrow", 0)
			time.Sleep(time.Minute)
		})
		r.wire.limit(0)
		r.convergeWithin(0)
	})
}
