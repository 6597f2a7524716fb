package clients

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// A large folder is deleted or renamed in parts, and the first of those must not run if the last would be refused.
func TestARefusedCommandLeavesALargeSharedFolderAsItWas(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Config: `peer.lease = "30s"`})
	owner, guest := login(t, p.A, user), login(t, p.B, pair.User(1))
	const shared, many = "Shared/" + user + "/", 4200
	for _, s := range []session{owner, guest} {
		s.do("APPEND INBOX%s", strings.Repeat(" {4+}\r\nA: b", many/60))
		s.do("SELECT INBOX")
		for range 59 {
			s.do("COPY 1:%d INBOX", many/60)
		}
	}
	owner.do("COPY 1:* Sent")
	owner.do("SETACL Sent %s lrswitek", pair.User(1))
	owner.do("SETACL INBOX %s lrx", pair.User(1))
	count := func(s session, folder string) int { return int(s.do("EXAMINE %s", folder).Folder().Messages) }
	for _, command := range []string{"DELETE " + shared + "Sent", "DELETE " + shared + "INBOX", "RENAME INBOX " + shared + "Sent/Mine"} {
		_, err := guest.Do("%s", command)
		if left := [...]int{count(owner, "Sent"), count(owner, "INBOX"), count(guest, "INBOX")}; err == nil || left != [...]int{many, many, many} {
			t.Errorf("%s was answered with %v, and the folders have %v messages", command, err, left)
		}
	}
	owner.do("SETACL Sent %s +x", pair.User(1))
	guest.do("DELETE %sSent", shared)
}
