package fleet_test

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug F1. In a fleet, a name's new owner can be given the key of an account that had the name earlier and was renamed.
// The directory forgets such a key as soon as the name's place is written again, as `account restore` does.
// The new owner then opens the other's mailbox. If that one has been erased, the new owner's mail is erased as it comes.

// passOnSales gives "sales" to a second person, who is renamed to carl so that the first can be restored. That one then leaves for good.
func passOnSales(t *testing.T) (p *pair.Pair, run func(input, line string)) {
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
	run = func(input, line string) {
		t.Helper()
		must.Get(f.Run(t.Context(), input, strings.Fields(line)...))(t)
	}
	p = f.Pairs[0]
	run("first\n", "account add --scheme PLAIN sales@x")
	run("", "account remove sales@x")
	run("carl\n", "account add --scheme PLAIN sales@x")
	must.Eventually(t, func() error { return holds(p.A, "sales@x", "carl", 0) })
	must.Succeed(t, delivers(p.A, "sales@x", 250))
	run("", "account rename sales@x carl@x")
	must.Eventually(t, func() error { return holds(p.A, "carl@x", "carl", 1) })
	run("", "account restore sales@x")
	run("", "account remove sales@x")
	return p, run
}

func awaitLoginOnBoth(t *testing.T, p *pair.Pair, user, password string) {
	for _, s := range p.Servers() {
		must.Await(t, "the login works", func() bool {
			err := holds(s, user, password, 0)
			return err == nil || strings.Contains(err.Error(), "messages, want")
		})
	}
}

// Bug F1.
func TestANewOwnerOfANameDoesNotOpenARenamedAccountsMail(t *testing.T) {
	t.Parallel()
	p, run := passOnSales(t)
	run("third\n", "account add --scheme PLAIN sales@x")
	awaitLoginOnBoth(t, p, "sales@x", "third")
	if err := holds(p.A, "sales@x", "third", 0); err != nil {
		t.Errorf("the new owner sees Carl's mail: %v", err)
	}
	must.Succeed(t, delivers(p.A, "sales@x", 250))
	if err := holds(p.A, "carl@x", "carl", 1); err != nil {
		t.Errorf("Carl sees the new owner's mail: %v", err)
	}
}

// Bug F1.
func TestANewOwnersMailIsNotErasedWithARenamedAccount(t *testing.T) {
	t.Parallel()
	p, run := passOnSales(t)
	run("", "account remove carl@x")
	run("", "account erase carl@x")
	run("third\n", "account add --scheme PLAIN sales@x")
	awaitLoginOnBoth(t, p, "sales@x", "third")
	must.Succeed(t, delivers(p.A, "sales@x", 250))
	time.Sleep(4 * time.Second) // removed accounts are seen to every second
	if err := holds(p.A, "sales@x", "third", 1); err != nil {
		t.Errorf("mail that got a 250 is gone: %v", err)
	}
}

// Bug F2. A lone pair joins a fleet as docs/fleet.md says: its removed accounts are erased, and its account file is imported.
// The directory then knows nothing of the names that had owners, so `account add` gives such a name its first key again.
// The new owner opens the mailbox of an account that was renamed, and inherits an erased one's memberships and rights.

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

// Bug F2.
func TestARenamedAccountsOldNameOpensNothingAfterThePairHasJoinedAFleet(t *testing.T) {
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

// Bug F2.
func TestAnErasedAccountsRightsAreNotInheritedAfterThePairHasJoinedAFleet(t *testing.T) {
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

// Bug F2. The operator adds pair= to each line on the way, so the import has no history to read.
func TestAServerTellsTheDirectoryOfOwnersThatTheImportMissed(t *testing.T) {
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

// Bug F3. In a fleet, mail for a valid alias bounces. The routers never hear of the aliases= of an imported account file, and
// answer NOTFOUND. And a server never looks an alias up in the directory: so the old pair answers 550 after a move.

// askRouter asks a router as Postfix does.
func askRouter(router, request string) string {
	c, err := net.Dial("tcp", router)
	if err != nil {
		return err.Error()
	}
	defer c.Close()
	fmt.Fprintf(c, "%d:%s,", len(request), request)
	reply, _ := bufio.NewReader(c).ReadString(',')
	_, reply, _ = strings.Cut(reply, ":")
	return reply
}

func startWithAlias(t *testing.T) *fleet.Fleet {
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
	must.Get(f.Run(t.Context(), "ann@x:{PLAIN}a::::::aliases=sales@x pair="+fleet.PairName(0)+"\n", "account", "import", "-"))(t)
	must.Eventually(t, func() error { return delivers(f.Pairs[0].A, "sales@x", 250) })
	return f
}

// Bug F3.
func TestTheRouterKnowsAnImportedAlias(t *testing.T) {
	t.Parallel()
	f, address := startWithAlias(t), must.Get(ports.Reserve())(t)
	router := twinbox(t, "route", "--directory", f.Endpoint, "--socketmap", address, "--http", "127.0.0.1:0")
	must.Succeed(t, router.Start())
	t.Cleanup(func() { _ = router.Wait() })
	must.Await(t, "the router knows Ann", func() bool { return strings.HasPrefix(askRouter(address, "transport ann@x"), "OK") })
	if reply := askRouter(address, "mailbox sales@x"); !strings.HasPrefix(reply, "OK") {
		t.Errorf("the router answers %q for an alias that its pair takes mail for", reply)
	}
}

// Bug F3.
func TestTheOldPairDoesNotBounceAnAlias(t *testing.T) {
	t.Parallel()
	f := startWithAlias(t)
	must.Get(f.Run(t.Context(), "", "account", "move", "ann@x", fleet.PairName(1)))(t)
	must.Eventually(t, func() error { return delivers(f.Pairs[0].A, "ann@x", 451) })
	must.Succeed(t, delivers(f.Pairs[1].A, "sales@x", 250))
	must.Succeed(t, delivers(f.Pairs[0].A, "sales@x", 451))
}

// Bug L13. In a fleet, a side that is cut off from the directory still files a removed account's mail under its key.
// If the name had a new owner by then, that mail would be the new owner's, and only clocks could tell.
func TestAFleetGivesARemovedNameOutOnlyOnceBothSidesHaveHeard(t *testing.T) {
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

// Bug L19. A name's next owner starts 2^20 UIDVALIDITYs above its pair's first, or higher if a removal has noted that the old owner had got
// further. A rename notes nothing, even while all is well. An account that has come from a pair which once lost a disk is just 2^20
// further. So the new owner's folders get lower UIDVALIDITYs than the old one's, or the very same, if the pairs were founded together.
func TestANamesNewOwnerHasHigherUIDValiditiesAfterARename(t *testing.T) {
	t.Parallel()
	user := pair.User(0)
	for name, leave := range map[string]string{"control": "remove " + user, "renamed": "rename " + user + " other@example.test"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1}})
			p := f.Pairs[0]
			account := func(line string) {
				must.Get(f.Run(t.Context(), pair.Password+"\n", strings.Fields("account "+line)...))(t)
			}
			work := func(s *pair.Server) uint32 {
				must.Eventually(t, func() error { return holds(s, user, pair.Password, 0) })
				c := must.Get(client.DialIMAP(s.IMAP, time.Minute))(t)
				defer c.Close()
				must.Succeed(t, c.Login(user, pair.Password))
				must.Get(c.Do("CREATE Work"))(t)
				return must.Get(c.Do("SELECT Work"))(t).Folder().UIDValidity
			}
			for range 2 { // with one, it depends on which pair was founded first
				must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
				p.B.Kill()
				must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness), p.B.Start(), p.B.WaitReady(t.Context())))
			}
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			before := work(p.A)
			account("move " + user + " " + fleet.PairName(1))

			account(leave)
			account("add --scheme PLAIN " + user)
			if now := work(f.Pairs[1].A); now <= before {
				t.Errorf("the old owner's Work had UIDVALIDITY %d, and the new owner's has %d", before, now)
			}
		})
	}
}
