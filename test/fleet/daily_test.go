package fleet_test

import (
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/trust"
)

// The commands have only the directory and a token, as on an operator's own machine.
func TestDailyCommandsReachEveryPair(t *testing.T) {
	t.Parallel()
	token, tokenFile := rand.Text(), filepath.Join(t.TempDir(), "token")
	must.Succeed(t, os.WriteFile(tokenFile, []byte(token), 0o600))
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: fmt.Sprintf("admin.operators.alice = %q", trust.KeyOfToken(token))}})
	ann, bob := pair.User(0), pair.User(1)
	says := func(line string, code int, phrases ...string) bool {
		cmd := f.Command(t.Context(), strings.Fields(line)...)
		cmd.Env = append(cmd.Env, "TWINBOX_CONFIG=/nonexistent", "TWINBOX_TOKEN_FILE="+tokenFile)
		out, _ := cmd.CombinedOutput()
		for _, phrase := range phrases {
			if !strings.Contains(string(out), phrase) || cmd.ProcessState.ExitCode() != code {
				t.Logf("%s exits with %d:\n%s", line, cmd.ProcessState.ExitCode(), out)
				return false
			}
		}
		return true
	}
	expect := func(line string, code int, phrases ...string) {
		t.Helper()
		if !says(line, code, phrases...) {
			t.Errorf("want %d and %q", code, phrases)
		}
	}
	must.Await(t, "the fleet is well", func() bool { return says("status", 0, "OK: 2 of 2 pairs") })
	for i, user := range []string{ann, bob} {
		must.Eventually(t, func() error { return delivers(f.Pairs[i].A, user, 250) })
	}
	expect("inspect "+bob, 0, "INBOX")
	expect("mail search --all", 0, ann+"  INBOX", bob+"  INBOX")
	expect("account set "+bob+" --legal-hold", 0, "under a legal hold") // Bug US8.
	expect("account set "+bob+" --release-legal-hold", 0, "under no legal hold")
	expect("account set "+ann+" --quota 1MiB --add-member "+bob, 0, "quota 1MiB  shared by "+bob)
	must.Eventually(t, func() error { return holds(f.Pairs[0].B, ann+"*"+bob, pair.Password, 1) })
	must.Await(t, "the quota counts", func() bool { return says("quota "+ann, 0, "of 1.0 MiB") })
	expect("account set "+ann+" --remove-member "+bob, 0, ann)
	must.Await(t, "the member is shut out", func() bool { return holds(f.Pairs[0].B, ann+"*"+bob, pair.Password, 1) != nil })
	expect("mail expunge "+bob+" --folder INBOX --every-message", 0, "Expunged 1 message")

	must.Succeed(t, f.Pairs[0].Stop())
	expect("status", 2, "CRITICAL: 1 of 2 pairs", "CRITICAL "+fleet.PairName(0))
	expect("status --json --pair "+fleet.PairName(1), 0, `"sides"`)
	expect("quota --all", 1, bob+"  0 B", "pair "+fleet.PairName(0))
	f.StopDirectory()
	expect("status", 3, "UNKNOWN")
}
