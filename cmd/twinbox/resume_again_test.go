package main

import (
	"errors"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// Bug TC1.
func TestASideThatIsResumedFromBeforeItsRebuildOutlastsARestart(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Users: 1, StandIn: true})
	awaitCalm(t, p)
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Snapshot("first"), p.A.Wipe()))
	start(t, p.A)
	must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
	must.Succeed(t, p.B.Stop())
	awaitStandIn := func() {
		must.Await(t, "the stand-in has all", func() bool {
			m, _ := watch.MetricsOf(t.Context(), p.A.Admin)
			return slices.Contains(m.StandIns, p.StandIn.Address)
		})
	}
	awaitStandIn()
	answers(t, p.A, pair.User(0), 250)
	awaitStandIn()

	p.A.Kill()
	must.Succeed(t, p.A.Restore("first"))
	start(t, p.A)
	expect(t, p.A, "resume --yes", 0)
	must.Succeed(t, p.A.Stop())
	start(t, p.A)
	must.Await(t, "IMAP", func() bool { return inbox(p.A.IMAP, pair.User(0), pair.Password) >= 0 })
}
