package fleet_test

import (
	"os"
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

// Bug K282.
func TestAPairIsNotGoneWhileOneSideRunsWithMail(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
	own, user := f.Pairs[0], pair.User(0)
	must.Succeed(t, watch.AwaitSafe(t.Context(), own.A.Admin))
	must.Succeed(t, delivers(own.A, user, 250))
	for _, line := range []string{"account set --legal-hold --config " + own.A.ConfigFile + " " + user, "account remove " + user, "pair drain " + fleet.PairName(0)} {
		must.Get(f.Run(t.Context(), "", strings.Fields(line)...))(t)
	}
	must.Succeed(t, own.B.Stop())
	if out, err := f.Run(t.Context(), "", "pair", "remove", "--gone", fleet.PairName(0)); err == nil || !strings.Contains(out, "still has mail of") {
		t.Fatalf("%v\n%s", err, out)
	}
}

// strandCopy gives an account that has mail on the first pair to the second, and returns how to run commands on it.
func strandCopy(t *testing.T, config string, heldFirst bool) (f *fleet.Fleet, on func(pair int, line string) (string, error)) {
	f = fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: config}})
	user := pair.User(0)
	on = func(pair int, line string) (string, error) {
		return f.Run(t.Context(), "", append(strings.Fields(line), user, "--config", f.Pairs[pair].A.ConfigFile)...)
	}
	for _, p := range f.Pairs {
		must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
	}
	must.Succeed(t, delivers(f.Pairs[0].A, user, 250))
	if heldFirst {
		must.Get(on(0, "account set --legal-hold"))(t)
	}
	must.Get(f.Run(t.Context(), "", "account", "move", "--assume", user, fleet.PairName(1)))(t)
	must.Eventually(t, func() error { return delivers(f.Pairs[1].A, user, 250) })
	return f, on
}

// Bugs BH4 and BH2.
func TestAHoldGoesToTheOwnerThatIsNamedAndNoReleaseOfACopyLiftsIt(t *testing.T) {
	t.Parallel()
	_, on := strandCopy(t, "", true)
	must.Get(on(0, "account set --release-legal-hold --pair "+fleet.PairName(0)))(t)
	for _, then := range []string{"account remove", "account erase"} {
		if out, err := on(1, "account set --release-legal-hold --pair "+fleet.PairName(1)); err == nil || !strings.Contains(out, "the hold stays") {
			t.Errorf("before `%s`, the owner was taken for a copy: %v\n%s", then, err, out)
		}
		if out, _ := on(1, then); strings.Contains(out, "is under a legal hold") != (then == "account erase") {
			t.Errorf("`%s` says %s", then, out)
		}
	}
}

// Bug BH1.
func TestAnotherPairsCopyFallsDueOnlyAfterTheOwners(t *testing.T) {
	t.Parallel()
	f, on := strandCopy(t, "keep_removed = '1s'\n", false)
	must.Get(on(1, "account set --legal-hold"))(t)
	must.Get(on(1, "account remove"))(t)
	must.Await(t, "the first pair to pass its copy by", func() bool {
		return strings.Contains(string(must.Get(os.ReadFile(f.Pairs[0].A.LogFile))(t))+string(must.Get(os.ReadFile(f.Pairs[0].B.LogFile))(t)), "keeps its copy")
	})
	export := func() error {
		_, err := f.Run(t.Context(), "", "export", "--config", f.Pairs[0].A.ConfigFile, "--pair", fleet.PairName(0), pair.User(0), t.TempDir()+"/mail")
		return err
	}
	must.Succeed(t, export())
	must.Get(on(1, "account set --release-legal-hold"))(t)
	must.Await(t, "the copy to go", func() bool { return export() != nil })
}
