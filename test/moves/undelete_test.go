package moves_test

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// Bug FF3. Team was shared before its message was deleted, and Staff after.
func TestAMoveDoesNotChangeWhereDeletedMailReturnsTo(t *testing.T) {
	s, expect := keepingDeleted(t)
	share := func(folder string) { s.must(s.command(0, "SETACL "+folder+" "+pair.User(1)+" lr")) }
	for _, folder := range []string{"Team", "Staff"} {
		s.must(s.command(0, "CREATE "+folder))
		s.deliver(a)
		expect("1 message", "mail", "move", "--folder", inbox, "--every-message", "--into", folder)
	}
	share("Team")
	expect("Expunged 2 messages", "mail", "expunge", "--folder", "Team", "--folder", "Staff", "--every-message")
	share("Staff")
	for _, to := range []int{1, 0} {
		s.run("account", "move", s.account, fleet.PairName(to))
		s.arrives(s.account, to)
		var out string
		s.eventually("a pair that is in step", func() bool {
			var err error
			out, err = s.fleet.Run(s.ctx, "", "undelete", "--dry-run", s.account, "--config", s.fleet.Pairs[to].A.ConfigFile)
			return err == nil
		})
		if !strings.Contains(out, "Team  ") || !strings.Contains(out, "Staff (recovered)") {
			t.Errorf("on pair %d, undelete says %s", to, out)
		}
	}
}
