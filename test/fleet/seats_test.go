package fleet_test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// The roles are those that 1.2.0's guide had too, so an upgrade changes none.
func TestTheGuidesRolesLetAPairKeepItsOwnRecord(t *testing.T) {
	t.Parallel()
	ctx, g := t.Context(), startGuarded(t, "root", "router", "clerk", "p17", "p18")
	g.makeRoles("p17", "p18")
	as := func(user string) directory.Seats {
		d := must.Get(directory.Open(config.Directory{Endpoints: []string{g.endpoint}, CAFile: g.file("ca"), CertFile: g.file(user), KeyFile: g.file(user)}))(t)
		t.Cleanup(d.Close)
		return directory.Seats{Client: d, Pair: "p17"}
	}
	p, root, router := g.startPair("p17"), as("root"), as("router")
	must.Await(t, "the record", func() bool { return must.Get(root.Read(ctx))(t).Reported(mailbox.A) })
	g.asRoot("", "pair", "vacate", "p17", "b")
	c := pairtest.New(t, pair.Options{Config: g.config("p17") + fmt.Sprintf("\nhost = '127.0.0.1'\npeer = {address = %q, key_file = %q}",
		p.A.Peer, filepath.Join(filepath.Dir(p.Accounts), "pair.key"))})
	must.Succeed(t, c.B.Start())
	fleettest.AwaitReady(t, c.B.Admin)
	if seen := must.Get(router.Client.Pair(ctx, "p17"))(t); seen.Sides[mailbox.B].IMAP != c.B.IMAP {
		t.Errorf("a router sees %+v", seen)
	}
	lackNoRight(t, p, c)

	r := must.Get(root.Read(ctx))(t)
	for _, stranger := range []directory.Seats{router, as("p18")} {
		if err := stranger.Swap(ctx, r, seating.ToRegister, r.Record); err == nil || !strings.Contains(err.Error(), "permission denied") {
			t.Errorf("another's write of the record ended with %v", err)
		}
	}
}
