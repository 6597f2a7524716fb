package roster

import (
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugQ17ANewMachineLearnsWhoseAnAccountIsBeforeItAsksTheDatabase(t *testing.T) {
	t.Parallel()
	ann := auth.Account{Name: "ann"}
	for name, old := range map[string]auth.Record{
		"from before the database": {Account: ann, Password: "{PLAIN}first"},
		"from before its ids":      {Account: ann, Password: "{PLAIN}first", FromDatabase: true},
	} {
		sides := twoRosters(t, old.Line())
		held := auth.Record{Account: ann, FromDatabase: true, ID: auth.HashID("1"), Held: auth.OtherID}
		must.Succeed(t, os.WriteFile(sides[0].files.Accounts, []byte(held.Line()), 0o600))
		fresh := sides[1]
		must.Succeed(t, fresh.compare(t.Context()))
		if got, _ := fresh.review().contents.Find("ann"); got.Line() != held.Line() {
			t.Errorf("with a line %s it has %q, want %q", name, got.Line(), held.Line())
		}
	}
}
