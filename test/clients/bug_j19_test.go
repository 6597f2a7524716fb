package clients

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// A run that takes only INBOX stands for one that broke off there.
func TestBugJ19ARestoreThatIsRunAgainBringsTheCopiesToo(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, stayLinked), t.TempDir()
	deliver(t, p.A, "1", "2")
	s := login(t, p.A, user)
	do := func(commands ...string) {
		for _, command := range commands {
			s.do("%s", command)
		}
		awaitSafe(t, p)
	}
	restore := func(flags ...string) string {
		awaitSafe(t, p)
		return must.Get(twinbox(t, p.A, "", append([]string{"restore", "account", backups, user}, flags...)...))(t)
	}
	do("CREATE Work", "SELECT INBOX", "COPY 1:2 Work")
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	do(`STORE 1:2 +FLAGS (\Deleted)`, "CLOSE", "DELETE Work")
	says(t, restore("--folder", "INBOX"), "2 messages restored")
	do("SELECT INBOX", "COPY 2 Sent") // which may be what has become of the one in Work
	says(t, restore(), "1 message restored")
	says(t, restore(), "0 messages restored")
	all := converged(t, p, user)
	expect(t, "INBOX", all["INBOX"].contents(), "1", "2")
	expect(t, "Work", all["Work"].contents(), "1")
}
