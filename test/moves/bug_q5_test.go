package moves_test

import (
	"context"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

func TestBugQ5ACancelLeavesNoPartnerWaiting(t *testing.T) {
	if guest := cancelBesideAPartner(t, directory.Preparing); guest.Move != nil {
		t.Error("the guest waits for an account that stays")
	}
}

// The new pair ends that freeze, as its driver is down.
func TestBugQ5ACancelReachesAPartnerWhoseFreezeFails(t *testing.T) {
	if guest := cancelBesideAPartner(t, directory.Frozen); guest.Move != nil && !guest.Move.Cancelled {
		t.Error("the guest will wait for an account that stays")
	}
}

func TestBugQ5ACancelEndsAPartnersFreezeThatNoServerCan(t *testing.T) {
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
