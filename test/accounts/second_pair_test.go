package accounts_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// growth is a lone pair with mail, beside a fleet of one empty pair that doesn't know of it yet.
type growth struct {
	site
	fleet *fleet.Fleet
	extra string // of the lone pair's configuration, which it keeps
	load  string // the command that copies the accounts to the directory
}

var founders = []person{{id: 1, name: "ann@x", password: "p", alias: "info@x"}, {id: 2, name: "bob@x", password: "p"},
	{id: 3, name: "first@x", password: "p"}, {id: 4, name: "dan@x", password: "p"}}

// eachGrowth runs a story with an account file, and with a database whose ids are in the lone pair's keys.
func eachGrowth(t *testing.T, story func(*testing.T, growth)) {
	t.Parallel()
	for _, source := range []string{"file", "postgres"} {
		t.Run(source, func(t *testing.T) {
			t.Parallel()
			g := growth{fleet: fleettest.Start(t, fleet.Options{Pairs: 1})}
			if source == "postgres" {
				g.site = startSite(t, source, true, "1s", founders...)
				settings := filepath.Join(t.TempDir(), "database.toml")
				write(t, settings, g.db.settings)
				g.extra, g.load = fmt.Sprintf("database = %q", settings), "account follow --once "+settings
			} else {
				g.site = site{Pair: pairtest.New(t, pair.Options{}), t: t}
				write(t, g.Accounts, "ann@x:{PLAIN}p::::::aliases=info@x\nbob@x:{PLAIN}p\nfirst@x:{PLAIN}p\ndan@x:{PLAIN}p\n")
				pairtest.Link(t, g.Pair)
				g.awaitCalm()
				g.load = "account import " + g.Accounts
			}
			for _, p := range founders {
				g.answers(p.name, 250)
			}
			story(t, g)
		})
	}
}

func (g growth) command(line string) (string, error) {
	return g.fleet.Run(g.t.Context(), "p\n", strings.Fields(line)...)
}

func (g growth) succeeds(line string) {
	g.t.Helper()
	must.Get(g.command(line))(g.t)
}

func (g growth) isRefused(line, advice string) {
	g.t.Helper()
	if out, err := g.command(line); err == nil || !strings.Contains(out, advice) || strings.Contains(out, "--discard") {
		g.t.Fatalf("twinbox %s should fail with %q: %v\n%s", line, advice, err, out)
	}
}

func (g growth) restartInFleet(sides ...*pair.Server) {
	for _, side := range sides {
		settings := fmt.Sprintf("accounts = ''\npair = 'old'\ndirectory.endpoints = [%q]\n%s", g.fleet.Endpoint, g.extra)
		must.Succeed(g.t, errors.Join(side.Stop(), side.Configure(settings), side.Start(), side.WaitReady(g.t.Context())))
	}
}

func (g growth) awaitHealth(side *pair.Server, health, words string) {
	g.t.Helper()
	must.Eventually(g.t, func() error {
		out, _ := g.try(side, "status") // its words say how it ended
		if !strings.HasPrefix(out, health) || !strings.Contains(out, words) {
			return errors.New(out)
		}
		return nil
	})
}

func (g growth) newPair() site { return site{Pair: g.fleet.Pairs[0], t: g.t} }

func (s site) comesToShow(user string, want int) {
	s.t.Helper()
	for _, side := range s.Servers() {
		must.Await(s.t, "the login of "+user, func() bool { got, _ := login(side, user, "p"); return got == accepted })
	}
	s.has(user, "p", want)
}

// Bug T30, and docs/runbook/second-pair.md.
func TestAccountsStayWithTheirMailWhenASecondPairIsAdded(t *testing.T) {
	eachGrowth(t, func(t *testing.T, g growth) {
		must.Succeed(t, g.fleet.Enter(t.Context(), "old", g.Pair))
		g.isRefused(g.load, "has not run in the fleet")
		g.isRefused("account add dan@x", "has not run in the fleet")

		g.restartInFleet(g.A)
		g.awaitHealth(g.A, "CRITICAL", "the directory lacks it")
		for _, address := range []string{"dan@x", "info@x"} {
			if got := deliver(g.A, address); got != 451 {
				t.Errorf("before the import, mail for %s gets %d", address, got)
			}
		}
		must.Await(t, "the other pair defers too", func() bool { return deliver(g.newPair().A, "info@x") == 451 })
		if got := deliver(g.B, "dan@x"); got != 250 {
			t.Errorf("the side that is still a lone pair's answers %d", got)
		}
		g.isRefused("account add dan@x --pair "+fleet.PairName(0), "is on pair old")

		g.succeeds(g.load)
		fleettest.AwaitReady(t, g.A.Admin)
		g.restartInFleet(g.B)
		for _, p := range founders[:3] {
			g.comesToShow(p.name, 2)
		}
		g.comesToShow("dan@x", 3)
		g.comesToAnswer("nobody@x", 550)
		g.succeeds("account move dan@x " + fleet.PairName(0))
		g.succeeds(g.load)
		g.restartInFleet(g.A)
		g.newPair().comesToShow("dan@x", 3)
		g.awaitHealth(g.A, "OK", "")
	})
}

// Bug BH4.
func TestNoAccountIsReclaimedFromAPairThatCannotTellOfItsHolds(t *testing.T) {
	eachGrowth(t, func(t *testing.T, g growth) {
		other := g.newPair()
		g.succeeds(g.load)
		g.restartInFleet(g.A, g.B)
		must.Succeed(t, g.fleet.Enter(t.Context(), "old", g.Pair))
		g.awaitHealth(other.A, "CRITICAL", "and 3 more: its mail is deferred")
		must.Succeed(t, other.Stop())
		g.isRefused("pair reclaim old", "may have it under a legal hold")
		g.answers("dan@x", 451)
		g.succeeds("pair excuse " + fleet.PairName(0))
		g.succeeds("pair reclaim old")
		g.succeeds(g.load)
		g.comesToShow("dan@x", 2)
	})
}

// Bug T30. No command can wait for a pair that the directory has never heard of.
func TestAPairThatJoinsAfterItsAccountsWerePlacedGetsThemBack(t *testing.T) {
	eachGrowth(t, func(t *testing.T, g growth) {
		other := g.newPair()
		g.succeeds(g.load)
		other.comesToShow("dan@x", 0)
		other.answers("dan@x", 250)
		g.restartInFleet(g.A, g.B)
		must.Succeed(t, g.fleet.Enter(t.Context(), "old", g.Pair))
		g.awaitHealth(g.A, "CRITICAL", "and 3 more: its mail is on this pair")
		for _, side := range []string{"a", "b"} {
			g.awaitHealth(other.A, "CRITICAL", "side "+side+": ann@x and 3 more: its mail is deferred")
		}
		g.isRefused("status --fleet", "CRITICAL: 2 of 2 pairs linked and caught up; 2 with problems")
		other.comesToAnswer("ann@x", 451)
		if got, _ := login(other.A, "ann@x", "p"); got == accepted {
			t.Error("the new pair shows an empty mailbox")
		}
		g.isRefused("account move dan@x old", "--assume dan@x old")
		g.isRefused("pair remove old", "never handed over")

		g.succeeds("account move --assume dan@x old")
		g.succeeds("pair reclaim old")
		g.succeeds(g.load)
		for _, p := range founders {
			g.comesToShow(p.name, 2)
		}
		g.awaitHealth(g.A, "OK", "")

		// The runbook's steps for the mail that the new pair took meanwhile.
		g.awaitHealth(other.A, "CRITICAL", "dan@x: its mail is on this pair")
		if g.db != nil { // it is under a key that the account has given up
			must.Get(g.fleet.Run(t.Context(), "saved@x:{PLAIN}p::::::key=dan@x pair="+fleet.PairName(0), "account", "import", "-"))(t)
			other.comesToShow("saved@x", 2)
		} else {
			backup := t.TempDir()
			other.run(other.A, "backup "+backup)
			g.run(g.A, "restore account "+backup+" dan@x")
			g.succeeds("account move --discard dan@x " + fleet.PairName(0))
			other.comesToShow("dan@x", 4)
		}
		g.awaitHealth(other.A, "OK", "")
	})
}

// Bug T40. Side a is in the fleet, and can't hear of what side b adds as a lone one.
func TestAnAccountThatOnlyTheSecondSideToJoinKnowsKeepsItsMail(t *testing.T) {
	eachGrowth(t, func(t *testing.T, g growth) {
		must.Succeed(t, g.fleet.Enter(t.Context(), "old", g.Pair))
		g.restartInFleet(g.A)
		g.awaitHealth(g.A, "CRITICAL", "the directory lacks it")
		file := g.Accounts
		if g.db != nil {
			file = copyOf(g.A)
		}
		g.succeeds("account import " + file)
		g.awaitHealth(g.A, "WARNING", "the other side has yet to join")
		if g.db != nil {
			g.db.put(person{id: 5, name: "late@x", password: "p"})
		} else {
			write(t, file, string(must.Get(os.ReadFile(file))(t))+"late@x:{PLAIN}p\n")
		}
		must.Await(t, "side b takes its mail", func() bool { return deliver(g.B, "late@x") == 250 })
		if code := deliver(g.A, "late@x"); code != 451 {
			t.Errorf("side a answers that account's mail with %d", code)
		}

		words, remedy := "the directory lacks it", g.load
		if g.db != nil { // the service gives it another key
			g.succeeds(g.load)
			words, remedy = "side b: late@x: its mail is deferred", "pair reclaim old"
		}
		g.restartInFleet(g.B)
		g.awaitHealth(g.B, "CRITICAL", words)
		must.Await(t, "its mail is deferred", func() bool { return deliver(g.B, "late@x") == 451 })
		g.succeeds(remedy)
		g.comesToShow("late@x", 1)
		for _, p := range founders {
			g.comesToShow(p.name, 2)
		}
		g.comesToAnswer("nobody@x", 550)
	})
}
