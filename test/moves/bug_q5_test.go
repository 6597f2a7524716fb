package moves_test

import (
	"context"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/server/config"
)

func TestBugQ5ACancelLeavesNoPartnerWaiting(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 2}})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{f.Endpoint}}))(t)
	defer d.Close()
	owner, guest := pair.User(0), pair.User(1)
	moving := func(name string) bool { return must.Get(d.Account(ctx, name))(t).Move != nil }
	// With no server to drive them, the moves stay where they are. The test says what the owner's driver would.
	for _, server := range f.Pairs[0].Servers() {
		must.Succeed(t, server.Stop())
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
	must.Get(f.Run(ctx, "", "account", "move", "--cancel", owner))(t)
	if out := <-ended; !strings.Contains(out, "was cancelled") {
		t.Fatalf("the move says %q", out)
	}
	if moving(guest) {
		t.Error("the guest waits for an account that stays")
	}
}
