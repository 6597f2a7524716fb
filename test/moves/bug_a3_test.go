package moves_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// chain is four accounts of the first pair, of which each shares a folder with the next.
type chain struct {
	*testing.T
	fleet     *fleet.Fleet
	directory *directory.Client
	to        string
}

func startChain(t *testing.T) chain {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 4}})
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{f.Endpoint}}))(t)
	t.Cleanup(d.Close)
	for i := range 3 {
		must.Get(askAs(f.Pairs[0].A, pair.User(i), "SETACL INBOX "+pair.User(i+1)+" lr"))(t)
	}
	return chain{t, f, d, fleet.PairName(1)}
}

func (c chain) account(i int) directory.Account {
	return must.Get(c.directory.Account(c.Context(), pair.User(i)))(c)
}

// interruptAt begins to move the first account, and stops watching once it has started the move of another.
func (c chain) interruptAt(last int) {
	ctx, interrupt := context.WithTimeout(c.Context(), patience)
	defer interrupt()
	must.Succeed(c, move.Start(ctx, c.directory, pair.User(0), c.to, false))
	_ = move.Together(ctx, c.directory, pair.User(0), c.to, move.Progress{
		Joined: func(name, _ string) {
			if name == pair.User(last) {
				interrupt()
			}
		},
		Waiting: func(string, string) {},
		Arrived: func(string, string) {},
	})
	c.awaitTie(last)
	must.Await(c, "the first account's copy", func() bool {
		m := c.account(0).Move
		return m == nil || m.Ready
	})
}

func (c chain) awaitTie(i int) {
	must.Await(c, "the wait for the next account", func() bool {
		m := c.account(i).Move
		return m != nil && slices.Contains(m.Leaves, pair.User(i+1))
	})
}

func (c chain) run(command ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.Context(), patience)
	defer cancel()
	return c.fleet.Run(ctx, "", command...)
}

func (c chain) moveAll() {
	out, err := c.run("account", "move", pair.User(0), c.to)
	for i := range 4 {
		if a := c.account(i); err != nil || a.Pair != c.to {
			c.Fatalf("%s is on pair %s; the command says %q, and ends with %v", a.Name, a.Pair, out, err)
		}
	}
}

func TestBugA3ACommandThatIsRunAgainTakesAlongAPartnersPartners(t *testing.T) {
	c := startChain(t)
	c.interruptAt(1)
	c.moveAll()
}

func TestBugA3ACommandThatIsRunAgainTakesUpTheRestOnceItsAccountHasArrived(t *testing.T) {
	c := startChain(t)
	c.interruptAt(2)
	must.Await(t, "the first account's arrival", func() bool { return c.account(0).Move == nil })
	must.Get(c.run("account", "move", "--alone", pair.User(0), c.to))(t)
	if a := c.account(3); a.Move != nil || a.Pair == c.to {
		t.Fatal("--alone has taken another account along")
	}
	c.moveAll()
}

func TestBugA3APartnerThatAnotherCommandHasLeftWaitingIsTakenUp(t *testing.T) {
	c := startChain(t)
	must.Succeed(t, move.Start(t.Context(), c.directory, pair.User(1), c.to, false))
	c.awaitTie(1)
	c.moveAll()
}

func TestBugA3ADrainSaysWhatAnInterruptedMoveNeeds(t *testing.T) {
	c := startChain(t)
	c.interruptAt(1)
	if out, err := c.run("pair", "drain", fleet.PairName(0)); err == nil || !strings.Contains(out, "takes them along") {
		t.Errorf("the drain says %q, and ends with %v", out, err)
	}
}
