package fleet_test

import (
	"fmt"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// Bug J35.
func TestASpareCannotTellTheDirectoryThatItsSideIsOld(t *testing.T) {
	for name, resumed := range map[string]bool{"restored": false, "resumed": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1, Config: `peer.lease = "500ms"`}})
			p, user, backup := f.Pairs[0], pair.User(0), t.TempDir()
			must.Succeed(t, delivers(p.A, user, 250))
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			must.Get(p.A.Command(t.Context(), "backup", backup))(t)

			key := fmt.Sprintf("peer.key_file = %q\n", filepath.Join(filepath.Dir(p.Accounts), "pair.key"))
			spare := pairtest.New(t, pair.Options{Config: key + f.Config(0)}).A
			must.Get(spare.Command(t.Context(), "restore", "server", backup))(t)
			restart(t, spare)
			if resumed {
				must.Get(spare.Command(t.Context(), "resume", "--yes"))(t)
				must.Eventually(t, func() error { return holds(spare, user, pair.Password, 1) })
			}
			must.Succeed(t, spare.Stop())

			p.B.Kill()
			restart(t, p.A)
			must.Succeed(t, holds(p.A, user, pair.Password, 1))
		})
	}
}

// Bug J35. A clone with the witness can't be told from its side, until that is seen to be linked.
func TestALinkedSideOverrulesWhatACloneHasToldTheDirectory(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 1, Options: pair.Options{Users: 1}})
	ctx, p, user := t.Context(), f.Pairs[0], pair.User(0)
	must.Succeed(t, delivers(p.A, user, 250))
	must.Succeed(t, watch.AwaitSafe(ctx, p.A.Admin))
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{f.Endpoint}}))(t)
	defer d.Close()
	stored := func() protocol.Testimony { return must.Get(d.Testimony(ctx, fleet.PairName(0), mailbox.A))(t) }
	must.Await(t, "the side's own word", func() bool { return stored().Pair != 0 })
	clones := stored()
	clones.Epoch++
	must.Succeed(t, d.Testify(ctx, fleet.PairName(0), mailbox.A, clones))
	must.Await(t, "the side to speak again", func() bool { return stored() != clones })

	p.B.Kill()
	restart(t, p.A)
	must.Eventually(t, func() error { return holds(p.A, user, pair.Password, 1) })
}
