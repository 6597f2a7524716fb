// A folder gets a new UIDVALIDITY at the source, as when Dovecot rebuilds its index, and somebody has read one message in it here.
// The next run of the import brings all of its mail a second time, with what the user had deleted here.

package clients

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugL11ANewUIDValidityAtTheSourceDoublesNothing(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	source, p := dovecot(t, ""), operated(t, stayLinked)
	deliver(t, source, "inbox")
	old := login(t, source, user)
	old.do("CREATE Work")
	for _, subject := range []string{"1", "2", "3"} {
		old.append("Work", "", subject)
	}
	importFrom(t, source, p)
	now := login(t, p.A, user)
	now.do("SELECT Work")
	now.do(`STORE 1 +FLAGS (\Seen)`)
	now.do("LOGOUT")

	for _, command := range []string{"CREATE Rebuilt", "SELECT Work", "COPY 1:* Rebuilt", "SELECT INBOX", "DELETE Work", "RENAME Rebuilt Work"} {
		old.do("%s", command)
	}
	t.Log(importFrom(t, source, p))
	expect(t, "Work", converged(t, p, user)["Work"].contents(), `1 \Seen`, "2", "3")
}
