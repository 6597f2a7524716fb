package fleet_test

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// Bug PR8.
func TestCommandsFindAnAccountByEitherFormOfItsDomain(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *pair.Pair{
		"a lone pair": func(t *testing.T) *pair.Pair { return pairtest.Start(t, pair.Options{Users: 1}) },
		"a fleet":     func(t *testing.T) *pair.Pair { return fleettest.Start(t, fleet.Options{Pairs: 1}).Pairs[0] },
	} {
		t.Run(name, func(t *testing.T) {
			p := start(t)
			must.Succeed(t, watch.AwaitSafe(t.Context(), p.A.Admin))
			run := func(line string) error {
				command := exec.CommandContext(t.Context(), pairtest.Program(t), append(strings.Fields(line), "--config", p.A.ConfigFile)...)
				command.Stdin = strings.NewReader("secret\n")
				if out, err := command.CombinedOutput(); err != nil {
					return fmt.Errorf("%s: %w: %s", line, err, out)
				}
				return nil
			}
			must.Succeed(t, run("account add ann@xn--bcher-kva.test"))
			for _, side := range p.Servers() {
				must.Eventually(t, func() error { return delivers(side, "ann@xn--bcher-kva.test", 250) })
			}
			must.Eventually(t, func() error { return run("export ann@bücher.test " + t.TempDir() + "/mail") })
			must.Eventually(t, func() error { return run("quota ann@bücher.test") })
			for _, line := range []string{"list ann@bücher.test", "lock *@bücher.test", "add team@x.test --members ann@bücher.test",
				"remove ann@bücher.test", "restore ann@bücher.test", "add bob@xn--bcher-kva.test", "add bob@bücher.test", "remove bob@bücher.test"} {
				must.Succeed(t, run("account "+line))
			}
			if run("account remove bob@bücher.test") == nil {
				t.Error("a removal that was repeated has hit the account with the other form")
			}
		})
	}
}
