package fleet_test

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// removeBob runs a lone pair until it has removed Bob, who had mail, a right and a membership.
func removeBob(t *testing.T, p *pair.Pair, erased bool) {
	must.Succeed(t, os.WriteFile(p.Accounts, []byte("ann@x:{PLAIN}ann\n"), 0o600))
	pairtest.Link(t, p)
	lone := func(input, line string) {
		cmd := twinbox(t, append(strings.Fields(line), "--config", p.A.ConfigFile)...)
		cmd.Stdin = strings.NewReader(input)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("twinbox %s: %v\n%s", line, err, out)
		}
	}
	lone("gone\n", "account add --scheme SHA512-CRYPT bob@x")
	lone("", "account add payroll@x --members bob@x,ann@x")
	must.Succeed(t, errors.Join(delivers(p.A, "bob@x", 250), askWithPassword(p.A, "ann@x", "ann", "SETACL INBOX bob@x lr")))
	if lone("", "account remove bob@x"); erased {
		lone("", "account erase bob@x")
	}
	must.Succeed(t, errors.Join(watch.AwaitSafe(t.Context(), p.A.Admin), p.Stop()))
}

// joinBesideBob has a lone pair that has removed its Bob join, with no history, a fleet whose own Bob is on the i'th pair.
func joinBesideBob(t *testing.T, i int, erased bool) (f *fleet.Fleet, run func(line string)) {
	f = must.Get(fleet.New(t.Context(), fleet.Options{Pairs: 2, Options: pairtest.WithDefaults(t, pair.Options{Users: 1})}))(t)
	t.Cleanup(f.Close)
	p := f.Pairs[0]
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure(""))
	}
	removeBob(t, p, erased)
	for _, s := range p.Servers() {
		must.Succeed(t, errors.Join(s.Snapshot("lone"), s.Configure(f.Config(0))))
	}
	must.Get(f.Run(t.Context(), "bob@x:{PLAIN}other::::::pair="+fleet.PairName(i)+"\nann@x:{PLAIN}ann::::::pair=p0000\n"+
		"payroll@x:::::::pair=p0000 members=bob@x,ann@x\n", "account", "import", "-"))(t)
	must.Succeed(t, f.Start(t.Context()))
	fleettest.AwaitReady(t, p.A.Admin)
	fleettest.AwaitReady(t, p.B.Admin)
	return f, func(line string) {
		t.Helper()
		must.Get(f.Run(t.Context(), "", strings.Fields(line)...))(t)
	}
}

// Bug F2.
func TestAJoiningPairTakesARemovedAccountsRightsFromTheFleetsOwnOnce(t *testing.T) {
	t.Parallel()
	f, run := joinBesideBob(t, 1, true)
	p := f.Pairs[0]
	opens := func(s *pair.Server, login, folder string) error {
		return askWithPassword(s, login, "other", "EXAMINE "+folder)
	}
	for _, s := range p.Servers() {
		if opens(s, "payroll@x*bob@x", "INBOX") == nil {
			t.Error("the fleet's Bob opens a mailbox that only the erased one was a member of")
		}
		must.Succeed(t, askWithPassword(s, "payroll@x*ann@x", "ann", "EXAMINE INBOX"))
	}
	run("account move bob@x p0000")
	must.Eventually(t, func() error { return opens(p.A, "bob@x", "INBOX") })
	if opens(p.A, "bob@x", "Shared/ann@x/INBOX") == nil {
		t.Error("the fleet's Bob opens a folder that was shared with the erased one")
	}

	// They may be one person after all.
	run("account set payroll@x --add-member bob@x")
	must.Eventually(t, func() error { return askWithPassword(p.A, "ann@x", "ann", "SETACL Sent bob@x lr") })
	must.Succeed(t, errors.Join(p.Stop(), os.Remove(p.A.Witness+".share"), p.Start(t.Context())))
	must.Eventually(t, func() error {
		return errors.Join(opens(p.A, "payroll@x*bob@x", "INBOX"), opens(p.A, "bob@x", "Shared/ann@x/Sent"))
	})

	// A backup from before the join has the old entry.
	must.Succeed(t, errors.Join(p.Stop(), p.A.Restore("lone"), p.B.Restore("lone"), p.Start(t.Context())))
	must.Eventually(t, func() error {
		out, err := f.Run(t.Context(), "", "acl", "list", "ann@x", "--config", p.A.ConfigFile)
		if strings.Contains(out, "bob@x") {
			return errors.New(out)
		}
		return err
	})
}

// Bug F2.
func TestAnAccountOfTheFleetGetsNoMailOfOneThatAJoiningPairHadOnlyRemoved(t *testing.T) {
	t.Parallel()
	f, run := joinBesideBob(t, 0, false)
	p := f.Pairs[0]
	for _, s := range p.Servers() {
		if askWithPassword(s, "bob@x", "other", "EXAMINE INBOX") == nil {
			t.Error("the fleet's Bob opens the removed one's INBOX")
		}
	}
	run("account move --reopen bob@x p0000")
	must.Succeed(t, errors.Join(p.Stop(), os.Remove(p.A.Witness+".share"), p.Start(t.Context())))
	must.Eventually(t, func() error { return holds(p.A, "bob@x", "other", 1) })
}

// Bug F2. With the guide's roles a pair can write no account.
func TestAJoiningPairThatMayNotEndAMembershipWaitsForTheOperator(t *testing.T) {
	t.Parallel()
	g := startGuarded(t, "root", "router", "clerk", "p17")
	g.makeRoles("p17")
	p := pairtest.New(t, pair.Options{})
	removeBob(t, p, true)
	g.asRoot("", "pair", "add", "p17", "127.0.0.1", "127.0.0.1")
	g.asRoot("", "pair", "add", "p18", "127.0.0.2", "127.0.0.2")
	g.asRoot("bob@x:{PLAIN}other::::::pair=p18\nann@x:{PLAIN}ann::::::pair=p17\npayroll@x:::::::pair=p17 members=bob@x,ann@x\n", "account", "import", "-")
	g.asRoot("", "account", "rename", "bob@x", "rob@x")
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure(g.config("p17")))
	}
	must.Succeed(t, p.Start(t.Context()))
	must.Await(t, "the advice", func() bool {
		log, _ := os.ReadFile(p.A.LogFile) // it is read again
		return strings.Contains(string(log), "--remove-member")
	})
	if askWithPassword(p.A, "payroll@x*rob@x", "other", "EXAMINE INBOX") == nil {
		t.Error("the fleet's Bob opens a mailbox that only the erased one was a member of")
	}
	g.asRoot("", "account", "set", "payroll@x", "--remove-member", "rob@x")
	must.Eventually(t, func() error { return askWithPassword(p.A, "payroll@x*ann@x", "ann", "EXAMINE INBOX") })
}

// restoreBobInTheFile is for a pair that has stopped. That refuses a restore, but nothing is checked of a bare file.
func restoreBobInTheFile(t *testing.T, p *pair.Pair) {
	if twinbox(t, "account", "restore", "bob@x", "--config", p.A.ConfigFile).Run() == nil {
		t.Fatal("a removal that both sides have was undone without them")
	}
	must.Get(twinbox(t, "account", "restore", "bob@x", "--config", os.DevNull, "--file", p.Accounts).CombinedOutput())(t)
}

// Bug F2. The sides' own records still call Bob removed, as the command came after they had stopped.
func TestAnAccountThatWasRestoredJustBeforeItsPairJoinedKeepsAllThatItHad(t *testing.T) {
	t.Parallel()
	f := must.Get(fleet.New(t.Context(), fleet.Options{Pairs: 1, Options: pairtest.WithDefaults(t, pair.Options{Users: 1})}))(t)
	t.Cleanup(f.Close)
	p := f.Pairs[0]
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure(""))
	}
	removeBob(t, p, false)
	restoreBobInTheFile(t, p)
	unmarked := regexp.MustCompile(`restored=\d+`).ReplaceAllString(string(must.Get(os.ReadFile(p.Accounts))(t)), "") // as an earlier release leaves it
	must.Get(f.Run(t.Context(), unmarked, "account", "import", "-"))(t)
	hasAll := func(password string) {
		must.Succeed(t, errors.Join(p.A.Configure(f.Config(0)), p.B.Configure(f.Config(0)), p.Start(t.Context())))
		for _, s := range p.Servers() {
			fleettest.AwaitReady(t, s.Admin)
			must.Eventually(t, func() error {
				return errors.Join(holds(s, "bob@x", password, 1),
					askWithPassword(s, "bob@x", password, "EXAMINE Shared/ann@x/INBOX"), askWithPassword(s, "payroll@x*bob@x", password, "EXAMINE INBOX"))
			})
		}
	}
	hasAll("gone")

	// With no copy of the directory, a side looks again before it serves.
	must.Get(f.Run(t.Context(), "back\n", "account", "passwd", "bob@x"))(t)
	must.Succeed(t, errors.Join(p.Stop(), os.Remove(p.A.Witness+".share"), os.Remove(p.B.Witness+".share")))
	hasAll("back")
}

// Bug F2. No password tells the sides that this is the Bob whom they have as removed.
func TestARestoredAccountWithANewPasswordKeepsAllThatItHadInTheFleet(t *testing.T) {
	t.Parallel()
	f := must.Get(fleet.New(t.Context(), fleet.Options{Pairs: 1, Options: pairtest.WithDefaults(t, pair.Options{Users: 1})}))(t)
	t.Cleanup(f.Close)
	p := f.Pairs[0]
	must.Succeed(t, errors.Join(p.A.Configure(""), p.B.Configure("")))
	removeBob(t, p, false)
	restoreBobInTheFile(t, p)
	must.Get(f.Run(t.Context(), string(must.Get(os.ReadFile(p.Accounts))(t)), "account", "import", "-"))(t)
	must.Get(f.Run(t.Context(), "back\n", "account", "passwd", "bob@x"))(t)
	must.Succeed(t, errors.Join(p.A.Configure(f.Config(0)), p.B.Configure(f.Config(0)), p.Start(t.Context())))
	for _, s := range p.Servers() {
		fleettest.AwaitReady(t, s.Admin)
		if err := errors.Join(holds(s, "bob@x", "back", 1),
			askWithPassword(s, "bob@x", "back", "EXAMINE Shared/ann@x/INBOX"), askWithPassword(s, "payroll@x*bob@x", "back", "EXAMINE INBOX")); err != nil {
			t.Errorf("on side %v Bob lacks his mail, his right or his membership: %v", s.Side, err)
		}
	}
}
