// In a fleet, a side that is cut off from the directory still files a removed account's mail under its key.
// If the name had a new owner by then, that mail would be the new owner's, and only clocks could tell.

package fleet_test

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

func TestBugL13AFleetGivesARemovedNameOutOnlyOnceBothSidesHaveHeard(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
	p, user := f.Pairs[0], pair.User(0)
	add := func() (string, error) {
		return f.Run(t.Context(), "new\n", "account", "add", "--scheme", "PLAIN", user)
	}
	must.Succeed(t, delivers(p.B, user, 250))
	must.Succeed(t, p.B.Stop())
	must.Get(f.Run(t.Context(), "", "account", "remove", user))(t)
	if out, err := add(); err == nil || !strings.Contains(out+err.Error(), "has not heard") {
		t.Fatalf("while a side is away, adding the name gives %v: %s", err, out)
	}
	must.Succeed(t, p.B.Start())
	must.Eventually(t, func() error { _, err := add(); return err })
	must.Eventually(t, func() error { return holds(p.B, user, "new", 0) })
}
