package moves_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// The plan has half of the chain, and the far end of that half has no partner outside it.
func TestBugA4ARebalanceLeavesALongChainWhole(t *testing.T) {
	t.Parallel()
	const users = 10
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: users}})
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{f.Endpoint}}))(t)
	t.Cleanup(d.Close)
	for i := range users - 1 {
		must.Get(askAs(f.Pairs[0].A, pair.User(i), "SETACL INBOX "+pair.User(i+1)+" lr"))(t)
	}
	must.Get(f.AddPair(t.Context()))(t)
	must.Succeed(t, f.Pairs[1].Start(t.Context()))
	c := chain{t, f, d, fleet.PairName(1)}
	out := must.Get(c.run("rebalance"))(t)
	for i := range users {
		if a := c.account(i); a.Pair != fleet.PairName(0) || a.Move != nil {
			t.Fatalf("%s has left; the command says %q", a.Name, out)
		}
	}
}

// interruptPlan leaves the moves of a plan whose command has gone away.
func (c chain) interruptPlan() {
	for i := range 4 {
		must.Succeed(c, move.Planned{Account: pair.User(i), To: c.to}.Start(c.Context(), c.directory))
	}
	for i := range 3 {
		c.awaitTie(i)
	}
}

func TestBugA4ADrainTakesUpAnInterruptedPlan(t *testing.T) {
	c := startChain(t)
	c.interruptPlan()
	out := must.Get(c.run("pair", "drain", fleet.PairName(0)))(t)
	for i := range 4 {
		if a := c.account(i); a.Pair != c.to {
			t.Fatalf("%s has stayed; the command says %q", a.Name, out)
		}
	}
}

func TestBugA4AMoveTakesUpAnInterruptedPlan(t *testing.T) {
	c := startChain(t)
	c.interruptPlan()
	c.moveAll()
}

func TestBugA4AMoveBesideARebalanceLeavesAChainWhole(t *testing.T) {
	const users = 32
	var names []string
	for i := range users {
		names = append(names, pair.User(i))
	}
	slices.Sort(names)
	names = names[4:16] // the plan comes to these in its turn
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: users}})
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{f.Endpoint}}))(t)
	t.Cleanup(d.Close)
	for i, guest := range names[1:] {
		must.Get(askAs(f.Pairs[0].A, names[i], "SETACL INBOX "+guest+" lr"))(t)
	}
	must.Get(f.AddPair(t.Context()))(t)
	must.Succeed(t, f.Pairs[1].Start(t.Context()))
	c := chain{t, f, d, fleet.PairName(1)}
	var commands sync.WaitGroup // either may fail
	commands.Go(func() { _, _ = c.run("rebalance", "--parallel", "2") })
	time.Sleep(500 * time.Millisecond)
	_, _ = c.run("account", "move", names[len(names)-1], c.to)
	commands.Wait()
	first := must.Get(d.Account(t.Context(), names[0]))(t)
	for _, name := range names {
		if a := must.Get(d.Account(t.Context(), name))(t); a.Pair != first.Pair {
			t.Fatalf("%s is on %s, and %s on %s", a.Name, a.Pair, first.Name, first.Pair)
		}
	}
}

// Bug A4. The lock is gone with a command that was interrupted, and its moves go on.
func TestAPlanGivesUpNoMoveThatAnotherCommandHasTakenOver(t *testing.T) {
	c := startChain(t)
	c.interruptPlan()
	must.Succeed(t, move.Start(t.Context(), c.directory, pair.User(0), c.to, false))
	if err := move.GiveUp(t.Context(), c.directory, pair.User(0)); err == nil || c.account(0).Move == nil {
		t.Errorf("the plan has cancelled it: %v", err)
	}
}
