package roster

import (
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugB16ASideIsUnsureOfALineThatItsPeerHasOtherwise(t *testing.T) {
	t.Parallel()
	const bob = "bob:{PLAIN}b\n"
	sides := twoRosters(t, bob+"ann:{PLAIN}a::::::userdb_quota_rule=*:storage=1K\n")
	for side, sure := range []bool{false, true} {
		must.Succeed(t, os.WriteFile(sides[side].files.Accounts, []byte(bob+"ann:{PLAIN}a::::::userdb_quota_rule=*:storage=10M\n"), 0o600))
		must.Succeed(t, sides[1].compare(t.Context()))
		if ann, bob := sides[1].SureOf("ann"), sides[1].SureOf("bob"); ann != sure || !bob {
			t.Errorf("with %d files changed, it is sure of ann: %v, and of bob: %v", side+1, ann, bob)
		}
	}
}
