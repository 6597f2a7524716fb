package main

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
)

// Bug HV3.
func TestOnlyASideThatIsFullTooRetiresBesideAFullPeer(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Users: 1})
	for range 3 {
		must.Succeed(t, deliver(p.A.LMTP, pair.User(0), noise(800<<10)))
	}
	shrink := func(s *pair.Server) {
		awaitInStep(t, p)
		must.Succeed(t, s.Stop())
		must.Succeed(t, s.Configure("disk_budget = '1MiB'"))
		start(t, s)
		awaitInStep(t, p)
		awaitStatus(t, p.A, "it is full", func(now status.Pair) bool {
			if !now.Sides[s.Side].DiskFull {
				_ = deliver(s.LMTP, pair.User(0), noise(100)) // which is deferred
			}
			return now.Sides[s.Side].DiskFull
		})
	}
	shrink(p.A)
	expect(t, p.B, "retire --yes", 1, "its disk is full")
	shrink(p.B)
	expect(t, p.B, "retire --yes", 0, "has retired")
}
