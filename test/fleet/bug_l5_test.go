// Side b dies with a delivery that a lacks, and gets a new disk. The account then moves to another pair, as in a drain after such
// a fault. When the first disk turns up, it hands that delivery over, and is emptied. But the mail goes into the copy that the
// old pair has vacated, where no client sees it, and neither status nor `twinbox loss` says a word.

package fleet_test

import (
	"errors"
	"os/exec"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
)

func TestBugL5MailOfALateDiskReachesAnAccountThatHasMoved(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for name, owner := range map[string]int{"control": 0, "moved": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: `peer.lease = "1s"`}})
			p, user := f.Pairs[0], pair.User(0)
			must.Eventually(t, func() error { return delivers(p.A, user, 250) })
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			pairtest.Part(t, p)
			must.Succeed(t, delivers(p.B, user, 250))
			p.B.Kill()
			must.Succeed(t, errors.Join(p.B.Snapshot("first"), p.B.Wipe()))
			p.Wire.Heal()
			must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context()), watch.AwaitSafe(t.Context(), p.A.Admin)))
			must.Get(f.Run(t.Context(), "", "account", "move", user, fleet.PairName(owner)))(t)

			must.Succeed(t, errors.Join(p.B.Stop(), p.B.Restore("first")))
			must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context()), watch.AwaitSafe(t.Context(), p.A.Admin)))
			time.Sleep(3 * time.Second) // for whoever would forward it, or notice it
			if err := holds(f.Pairs[owner].A, user, pair.Password, 2); err != nil {
				status, unwell := exec.Command(pairtest.Program(t), "status", "--config", p.A.ConfigFile).CombinedOutput()
				left, _ := f.Run(t.Context(), "", "export", "--config", p.A.ConfigFile, "--pair", fleet.PairName(0), user, t.TempDir())
				if unwell == nil {
					t.Errorf("%v. An export from the old pair says %q, and its status:\n%.40s", err, left, status)
				}
			}
		})
	}
}
