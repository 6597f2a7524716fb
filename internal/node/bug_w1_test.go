package node_test

// While a burst crosses a narrow link, the leases wait behind it, and so do the clients of every account. Bytes keep
// coming, so the link stays. A sender that dies meanwhile can't be told from one that lives until the queue is empty.

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugW1ABurstOnANarrowLinkDelaysNoClientOfAnotherAccount(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	story(t, func(r *rig) {
		stock(r)
		time.Sleep(5 * time.Second)
		r.wire.limit(16 << 10)
		r.wire.oneQueue.Store(true)
		var senders sync.WaitGroup
		for i := range 1000 {
			senders.Go(func() { r.must(r.send(a, fmt.Sprint("m", i), "burst", 20_000*(1-min(i%20, 1)))) })
		}
		time.Sleep(bound)
		r.promptly("a listing on b", func() error { return r.current(b, "u0") })
		senders.Wait()
		r.wire.limit(0)
		r.convergeWithin(0)
	})
}
