package fleet_test

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// Bug FL4.
func TestALegalHoldStopsAnErasureWhereverItIsRun(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
	own, other, user := f.Pairs[0], f.Pairs[1], pair.User(0)
	succeeds := func(line string) {
		t.Helper()
		must.Get(f.Run(t.Context(), "", strings.Fields(line)...))(t)
	}
	isRefused := func(line, why string) {
		t.Helper()
		if out, err := f.Run(t.Context(), "", strings.Fields(line)...); err == nil || !strings.Contains(out, why) {
			t.Fatalf("twinbox %s should fail with %q: %v\n%s", line, why, err, out)
		}
	}
	must.Succeed(t, watch.AwaitSafe(t.Context(), own.A.Admin))
	must.Succeed(t, delivers(own.A, user, 250))
	succeeds("account set --legal-hold --config " + own.A.ConfigFile + " " + user)
	succeeds("account remove " + user)
	isRefused("account erase --config "+other.A.ConfigFile+" "+user, "is under a legal hold")
	isRefused("account erase "+user, "is under a legal hold")

	must.Succeed(t, own.Stop())
	isRefused("account erase "+user, "has not answered")
	succeeds("account restore " + user)
}

// Bug L5.
func TestAPairThatDoesNotAnswerIsRemovedOnlyIfItIsGone(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2})
	must.Get(f.Run(t.Context(), "", "pair", "drain", fleet.PairName(1)))(t)
	must.Succeed(t, f.Pairs[1].Stop())
	if out, err := f.Run(t.Context(), "", "pair", "remove", fleet.PairName(1)); err == nil || !strings.Contains(out, "--gone") {
		t.Fatalf("a pair that may hold mail: %v\n%s", err, out)
	}
	must.Get(f.Run(t.Context(), "", "pair", "remove", "--gone", fleet.PairName(1)))(t)
}
