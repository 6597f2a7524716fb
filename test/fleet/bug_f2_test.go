// A lone pair joins a fleet as docs/fleet.md says: its removed accounts are erased, and its account file is imported.
// The directory then knows nothing of the names that had owners, so `account add` gives such a name its first key again.
// The new owner opens the mailbox of an account that was renamed, and inherits an erased one's memberships and rights.

package fleet_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// joinAsOnlyPair lets before work on a lone pair, which then becomes the only pair of a fleet.
func joinAsOnlyPair(t *testing.T, before func(p *pair.Pair, run func(input, line string))) (p *pair.Pair, run func(input, line string) error) {
	f := must.Get(fleet.New(t.Context(), fleet.Options{Pairs: 1, Options: pairtest.WithDefaults(t, pair.Options{Users: 1})}))(t)
	t.Cleanup(f.Close)
	p = f.Pairs[0]
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure(""))
	}
	must.Succeed(t, os.WriteFile(p.Accounts, []byte("first@x:{PLAIN}first\n"), 0o600))
	pairtest.Link(t, p)
	before(p, func(input, line string) {
		t.Helper()
		cmd := twinbox(t, append(strings.Fields(line), "--config", p.A.ConfigFile)...)
		cmd.Stdin = strings.NewReader(input)
		if out, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("twinbox %s: %v\n%s", line, err, out)
		}
	})
	must.Succeed(t, p.Stop())
	must.Get(f.Run(t.Context(), "", "account", "import", p.Accounts))(t)
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure(f.Config(0)))
	}
	must.Succeed(t, p.Start(t.Context()))
	fleettest.AwaitReady(t, p.A.Admin)
	fleettest.AwaitReady(t, p.B.Admin)
	return p, func(input, line string) error {
		_, err := f.Run(t.Context(), input, strings.Fields(line)...)
		return err
	}
}

func askWithPassword(s *pair.Server, user, password, command string) error {
	c, err := client.DialIMAP(s.IMAP, time.Minute)
	if err != nil {
		return err
	}
	defer c.Close()
	if err = c.Login(user, password); err == nil {
		_, err = c.Do("%s", command)
	}
	return err
}

func TestBugF2ARenamedAccountsOldNameOpensNothingAfterThePairHasJoinedAFleet(t *testing.T) {
	t.Parallel()
	p, run := joinAsOnlyPair(t, func(p *pair.Pair, run func(input, line string)) {
		run("anne\n", "account add --scheme PLAIN ann@x")
		must.Succeed(t, delivers(p.A, "ann@x", 250))
		run("", "account rename ann@x anne@x")
	})
	must.Eventually(t, func() error { return holds(p.A, "anne@x", "anne", 1) })
	if err := run("", "folders anne@x --config "+p.A.ConfigFile); err != nil {
		t.Errorf("the operator's commands don't find the renamed account: %v", err)
	}
	must.Succeed(t, run("other\n", "account add --scheme PLAIN ann@x"))
	must.Eventually(t, func() error { return askWithPassword(p.A, "ann@x", "other", "NOOP") })
	if err := holds(p.A, "ann@x", "other", 0); err != nil {
		t.Errorf("the new Ann sees Anne's mail: %v", err)
	}
}

func TestBugF2AnErasedAccountsRightsAreNotInheritedAfterThePairHasJoinedAFleet(t *testing.T) {
	t.Parallel()
	p, run := joinAsOnlyPair(t, func(p *pair.Pair, run func(input, line string)) {
		run("gone\n", "account add --scheme PLAIN bob@x")
		run("", "account add payroll@x --members bob@x,first@x")
		must.Succeed(t, askWithPassword(p.A, "first@x", "first", "SETACL INBOX bob@x lr"))
		run("", "account remove bob@x")
		run("", "account erase bob@x")
	})
	must.Succeed(t, run("other\n", "account add --scheme PLAIN bob@x"))
	must.Eventually(t, func() error { return askWithPassword(p.A, "bob@x", "other", "NOOP") })
	if askWithPassword(p.A, "payroll@x*bob@x", "other", "EXAMINE INBOX") == nil {
		t.Error("the new Bob opens a shared mailbox that only the erased one was a member of")
	}
	if askWithPassword(p.A, "bob@x", "other", "EXAMINE Shared/first@x/INBOX") == nil {
		t.Error("the new Bob opens a folder that was shared with the erased one")
	}
}

// The operator adds pair= to each line on the way, so the import has no history to read.
func TestBugF2AServerTellsTheDirectoryOfOwnersThatTheImportMissed(t *testing.T) {
	t.Parallel()
	p, run := joinAsOnlyPair(t, func(p *pair.Pair, run func(input, line string)) {
		run("gone\n", "account add --scheme PLAIN bob@x")
		run("", "account add payroll@x --members bob@x,first@x")
		run("", "account remove bob@x")
		run("", "account erase bob@x")
		must.Succeed(t, p.Stop())
		must.Succeed(t, os.Remove(p.Accounts+".history"))
	})
	must.Succeed(t, run("other\n", "account add --scheme PLAIN bob@x"))
	must.Eventually(t, func() error { return askWithPassword(p.A, "bob@x", "other", "NOOP") })
	if askWithPassword(p.A, "payroll@x*bob@x", "other", "EXAMINE INBOX") == nil {
		t.Error("the new Bob opens a shared mailbox that only the erased one was a member of")
	}
}
