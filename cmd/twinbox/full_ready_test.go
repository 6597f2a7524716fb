package main

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
)

// Bug K310.
func TestASideThatStoresNoMailLeavesItsClientsToItsPeer(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{Users: 1})
	must.Succeed(t, p.B.Configure("disk_budget = '1MiB'"))
	start(t, p.A, p.B)
	awaitStatus(t, p.A, "side b is full", func(now status.Pair) bool {
		if now.State == status.Linked {
			_ = deliver(p.B.LMTP, pair.User(0), noise(80<<10)) // the last is deferred
		}
		return now.Sides[1].DiskFull
	})
	must.Await(t, "side b steps out", func() bool { return strings.HasPrefix(readyz(p.B), "not ready: its disk has no room") })
	must.Succeed(t, p.A.Stop())
	must.Await(t, "side b is all there is", func() bool { return strings.HasPrefix(readyz(p.B), "ready as a last resort") })
}
