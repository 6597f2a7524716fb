package accounts_test

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug FL2.
func TestARemovedAccountUnderALegalHoldJoinsTheFleetWithItsPair(t *testing.T) {
	eachGrowth(t, func(t *testing.T, g growth) {
		onSide := func(line string) {
			t.Helper()
			must.Get(g.try(g.A, line))(t)
		}
		onSide("account add left@x --members ann@x")
		g.answers("left@x", 250)
		onSide("account set left@x --legal-hold")
		onSide("account remove left@x")
		onSide("account add maiden@x --members ann@x")
		g.answers("maiden@x", 250)
		onSide("account rename maiden@x married@x")
		onSide("account remove married@x")

		must.Succeed(t, g.fleet.Enter(t.Context(), "old", g.Pair))
		g.restartInFleet(g.A)
		g.awaitHealth(g.A, "CRITICAL", "the directory lacks it")
		must.Eventually(t, func() error { _, err := g.command(g.load); return err })
		fleettest.AwaitReady(t, g.A.Admin)
		g.restartInFleet(g.B)
		g.awaitHealth(g.A, "OK", "")
		must.Await(t, "the fleet lists it", func() bool {
			listed := must.Get(g.command("account list --removed --pair old"))(t)
			return strings.Contains(listed, "left@x") && strings.Contains(listed, "married@x")
		})
		onSide("export married@x " + t.TempDir()) // bug BH6
		g.succeeds("account erase married@x")

		g.succeeds("pair drain old")
		g.isRefused("pair remove old", "left@x")
		g.isRefused("account erase left@x", "is under a legal hold")
		onSide("export --deleted left@x " + t.TempDir())
		onSide("account set left@x --release-legal-hold")
		g.succeeds("account erase left@x")
		g.succeeds("pair remove old")
	})
}
