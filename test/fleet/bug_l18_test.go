// With --all, a command asks one pair after the other for the accounts that it owns just then. An account that moves meanwhile, from
// a pair that is yet to come to one that is done, as in any drain or rebalance, is passed over. The command exits with 0.

package fleet_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/trust"
)

func TestBugL18ACommandForAllAccountsMissesNoneThatMoves(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for name, to := range map[string]int{"control": 2, "it moves meanwhile": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			token, tokenFile := rand.Text(), filepath.Join(t.TempDir(), "token")
			must.Succeed(t, os.WriteFile(tokenFile, []byte(token), 0o600))
			config := fmt.Sprintf("peer.lease = '30s'\nadmin.operators.alice = %q", trust.KeyOfToken(token))
			f := fleettest.Start(t, fleet.Options{Pairs: 3, Options: pair.Options{Users: 1, Config: config}})
			user, slow := pair.User(2), f.Pairs[1]
			must.Eventually(t, func() error { return delivers(f.Pairs[2].A, user, 250) })
			for _, p := range f.Pairs {
				must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			}
			var out bytes.Buffer
			expunge := f.Command(t.Context(), "mail", "expunge", "--all", "--folder", "*", "--every-message", "--token-file", tokenFile)
			expunge.Stdout, expunge.Stderr = &out, &out

			slow.A.Pause() // in place of a pair with much mail to search
			slow.B.Pause()
			must.Succeed(t, expunge.Start())
			time.Sleep(time.Second)
			must.Get(f.Run(t.Context(), "", "account", "move", user, fleet.PairName(to)))(t)
			slow.A.Resume()
			slow.B.Resume()
			if expunge.Wait() != nil {
				t.Logf("the command has failed, which will do: %s", &out)
				return
			}
			if err := holds(f.Pairs[to].A, user, pair.Password, 0); err != nil {
				t.Errorf("the command has exited with 0 and said %q, but %v", &out, err)
			}
		})
	}
}
