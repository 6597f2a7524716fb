package moves_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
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

// Bug A3.
func TestACommandThatIsRunAgainTakesAlongAPartnersPartners(t *testing.T) {
	c := startChain(t)
	c.interruptAt(1)
	c.moveAll()
}

// Bug A3.
func TestACommandThatIsRunAgainTakesUpTheRestOnceItsAccountHasArrived(t *testing.T) {
	c := startChain(t)
	c.interruptAt(2)
	must.Await(t, "the first account's arrival", func() bool { return c.account(0).Move == nil })
	must.Get(c.run("account", "move", "--alone", pair.User(0), c.to))(t)
	if a := c.account(3); a.Move != nil || a.Pair == c.to {
		t.Fatal("--alone has taken another account along")
	}
	c.moveAll()
}

// Bug A3.
func TestAPartnerThatAnotherCommandHasLeftWaitingIsTakenUp(t *testing.T) {
	c := startChain(t)
	must.Succeed(t, move.Start(t.Context(), c.directory, pair.User(1), c.to, false))
	c.awaitTie(1)
	c.moveAll()
}

// Bug A3.
func TestADrainSaysWhatAnInterruptedMoveNeeds(t *testing.T) {
	c := startChain(t)
	c.interruptAt(1)
	if out, err := c.run("pair", "drain", fleet.PairName(0)); err == nil || !strings.Contains(out, "takes them along") {
		t.Errorf("the drain says %q, and ends with %v", out, err)
	}
}

// Bug A4. The plan has half of the chain, and the far end of that half has no partner outside it.
func TestARebalanceLeavesALongChainWhole(t *testing.T) {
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

// Bug A4.
func TestADrainTakesUpAnInterruptedPlan(t *testing.T) {
	c := startChain(t)
	c.interruptPlan()
	out := must.Get(c.run("pair", "drain", fleet.PairName(0)))(t)
	for i := range 4 {
		if a := c.account(i); a.Pair != c.to {
			t.Fatalf("%s has stayed; the command says %q", a.Name, out)
		}
	}
}

// Bug A4.
func TestAMoveTakesUpAnInterruptedPlan(t *testing.T) {
	c := startChain(t)
	c.interruptPlan()
	c.moveAll()
}

// Bug A4.
func TestAMoveBesideARebalanceLeavesAChainWhole(t *testing.T) {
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

// Bug Q5.
func TestACancelLeavesNoPartnerWaiting(t *testing.T) {
	if guest := cancelBesideAPartner(t, directory.Preparing); guest.Move != nil {
		t.Error("the guest waits for an account that stays")
	}
}

// Bug Q5. The new pair ends that freeze, as its driver is down.
func TestACancelReachesAPartnerWhoseFreezeFails(t *testing.T) {
	if guest := cancelBesideAPartner(t, directory.Frozen); guest.Move != nil && !guest.Move.Cancelled {
		t.Error("the guest will wait for an account that stays")
	}
}

// Bug Q5.
func TestACancelEndsAPartnersFreezeThatNoServerCan(t *testing.T) {
	if guest := cancelBesideAPartner(t, directory.Frozen, 1); guest.Move != nil && !guest.Move.Cancelled {
		t.Error("the guest is still frozen, and the command has waited for that to end until it was killed")
	}
}

// cancelBesideAPartner cancels a move whose partner is in a phase, and returns the partner's record once the command has ended.
func cancelBesideAPartner(t *testing.T, phase directory.Phase, alsoDown ...int) directory.Account {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 2}})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{f.Endpoint}}))(t)
	defer d.Close()
	owner, guest := pair.User(0), pair.User(1)
	moving := func(name string) bool { return must.Get(d.Account(ctx, name))(t).Move != nil }
	// With no server to drive them, the moves stay where they are. The test says what the owner's driver would.
	for _, i := range append(alsoDown, 0) {
		must.Succeed(t, f.Pairs[i].Stop())
	}
	ended := make(chan string, 1)
	go func() {
		out, _ := f.Run(ctx, "", "account", "move", owner, fleet.PairName(1))
		ended <- out
	}()
	must.Await(t, "the owner's move", func() bool { return moving(owner) })
	must.Get(d.Update(ctx, owner, func(a *directory.Account) error {
		a.Move.Leaves = []string{guest}
		return nil
	}))(t)
	must.Await(t, "the guest's move", func() bool { return moving(guest) })
	must.Get(d.Update(ctx, guest, func(a *directory.Account) error {
		a.Move.Phase = phase
		return nil
	}))(t)
	must.Get(f.Run(ctx, "", "account", "move", "--cancel", owner))(t)
	if out := <-ended; !strings.Contains(out, "was cancelled") {
		t.Fatalf("the move says %q", out)
	}
	return must.Get(d.Account(ctx, guest))(t)
}

// Bug FL12.
func TestAGuestOnAnotherPairGoesByItsPresentName(t *testing.T) {
	c := startChain(t)
	must.Get(c.run("account", "move", pair.User(1), c.to, "--alone"))(t)
	renamed := "renamed-" + pair.User(1)
	must.Get(c.run("account", "rename", pair.User(1), renamed))(t)
	list := func() string { return fmt.Sprint(must.Get(askAs(c.fleet.Pairs[0].A, pair.User(0), "GETACL INBOX"))(t)) }
	if got := list(); !strings.Contains(got, renamed) {
		t.Errorf("the list is %s", got)
	}
	must.Get(askAs(c.fleet.Pairs[0].A, pair.User(0), "DELETEACL INBOX "+renamed))(t)
	if got := list(); strings.Contains(got, pair.User(1)) {
		t.Errorf("the list is still %s", got)
	}
}

// Bug FL12.
func TestNoGuestIsListedByAnOldNameWhileTheDirectoryIsAway(t *testing.T) {
	c := startChain(t)
	must.Get(c.run("account", "move", pair.User(1), c.to, "--alone"))(t)
	must.Get(c.run("account", "rename", pair.User(1), "renamed-"+pair.User(1)))(t)
	list := func() string { return fmt.Sprint(must.Get(askAs(c.fleet.Pairs[0].A, pair.User(0), "GETACL INBOX"))(t)) }
	must.Await(t, "the new name", func() bool { return strings.Contains(list(), "renamed-") })
	c.fleet.StopDirectory()
	if got := list(); !strings.Contains(got, "former:"+pair.User(1)) {
		t.Errorf("the list is %s", got)
	}
	must.Get(askAs(c.fleet.Pairs[0].A, pair.User(0), "DELETEACL INBOX former:"+pair.User(1)))(t)
	if got := list(); strings.Contains(got, pair.User(1)) {
		t.Errorf("the list is still %s", got)
	}
}

// Bug FL1.
func TestAMoveInARebuildLeavesNoHostBehind(t *testing.T) {
	t.Parallel()
	const users = 40
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: users}})
	old, to := f.Pairs[0], fleet.PairName(1)
	var names []string
	for i := range users {
		names = append(names, pair.User(i))
		must.Succeed(t, deliverAll(old.A.LMTP, pair.User(i), mail.NewSource(1, 200), 1))
		must.Get(askAs(old.A, pair.User(i), append([]string{"SELECT INBOX"}, slices.Repeat([]string{"COPY 1:* INBOX"}, 8)...)...))(t)
	}
	slices.Sort(names)
	guest, host := names[slices.IndexFunc(names, func(name string) bool { return mailbox.Home(name) == mailbox.B })], names[users-1]
	must.Get(askAs(old.A, host, "SETACL INBOX "+guest+" lr"))(t)
	must.Succeed(t, watch.AwaitSafe(t.Context(), old.A.Admin))
	must.Succeed(t, old.B.Stop())
	must.Succeed(t, old.B.Wipe())
	old.Wire.SetRate(300 << 10)
	must.Succeed(t, old.B.Start())
	if out := must.Get(f.Run(t.Context(), "", "account", "move", guest, to))(t); !strings.Contains(out, host) {
		t.Errorf("the command leaves %s behind: %s", host, out)
	}
}
