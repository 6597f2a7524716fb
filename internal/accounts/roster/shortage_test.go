package roster

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug RB4.
func TestOnlyASideThatLacksManyOfItsPeersAccountsIsHindered(t *testing.T) {
	t.Parallel()
	file := func(accounts int) string {
		text := "# the accounts\n"
		for i := range accounts {
			text += fmt.Sprintf("u%d:{PLAIN}p\n", i)
		}
		return text
	}
	for _, c := range []struct {
		lines              [2]int
		hindered, critical bool
	}{{[2]int{0, 30}, true, true}, {[2]int{20, 30}, true, false}, {[2]int{28, 30}, false, false}, {[2]int{2, 3}, false, false}} {
		sides := twoRosters(t, file(30))
		meet(t, sides, 0)
		for i, r := range sides {
			must.Succeed(t, os.WriteFile(r.files.Accounts, []byte(file(c.lines[i])), 0o600))
		}
		meet(t, sides, 0)
		critical := slices.ContainsFunc(sides[0].Troubles(), func(t auth.Trouble) bool { return t.Critical })
		if sides[0].LacksAccounts() != c.hindered || critical != c.critical || sides[1].LacksAccounts() {
			t.Errorf("%+v: the sides lack accounts: %v and %v; %v", c, sides[0].LacksAccounts(), sides[1].LacksAccounts(), sides[0].Troubles())
		}
		must.Succeed(t, os.WriteFile(sides[0].files.Accounts, []byte(file(30)), 0o600))
		sides[0].review()
		if sides[0].LacksAccounts() {
			t.Errorf("%+v: a mended file is of no use until the sides meet", c)
		}
	}
}
