// Side b's machine dies with a delivery that a lacks, and is replaced. The account then moves to another pair. When the old machine
// boots again, side a turns its mail down in silence, each time. So its status says for ever "leave it running, as it has yet to
// hand 1 change to the other side", with no account and no reason, and no command can read that mail there.

package fleet_test

import (
	"errors"
	"os"
	"os/exec"
	"strings"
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

func TestBugL6AReplacedMachineHandsOverMailOfAnAccountThatHasMoved(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	user := pair.User(0)
	for name, command := range map[string]string{"control": "account list " + user, "moved": "account move " + user + " " + fleet.PairName(1), "removed": "account remove " + user} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: `peer.lease = "1s"`}})
			p := f.Pairs[0]
			must.Eventually(t, func() error { return delivers(p.A, user, 250) })
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			pairtest.Part(t, p)
			must.Succeed(t, delivers(p.B, user, 250))
			p.B.Kill()
			old := pairtest.CloneB(t, p, f.Config(0))
			must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness)))
			p.Wire.Heal()
			must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context()), watch.AwaitSafe(t.Context(), p.A.Admin)))
			must.Get(f.Run(t.Context(), "", strings.Fields(command)...))(t)

			must.Succeed(t, errors.Join(old.Start(), old.WaitReady(t.Context())))
			var first string
			for deadline := time.Now().Add(20 * time.Second); time.Now().Before(deadline); time.Sleep(200 * time.Millisecond) {
				status, _ := exec.Command(pairtest.Program(t), "status", "--config", old.ConfigFile).CombinedOutput()
				if first, _, _ = strings.Cut(string(status), "\n"); strings.Contains(first, "handed over all") || strings.Contains(string(status), user) {
					return // to name the account, and say what to do, would do as well
				}
			}
			t.Errorf("after 20 s the old machine still says: %s", first)
		})
	}
}
