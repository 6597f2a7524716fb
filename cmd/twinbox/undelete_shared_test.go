package main

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/pair"
)

// Bug OP5.
func TestUndeletePutsNoPrivateMailInASharedFolderThatHasTakenItsName(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "salaries", "minutes")
	imapSession(t, p.A, ann, "CREATE Staff", "CREATE Team", "SETACL Team "+pair.User(1)+" lr", "SELECT INBOX", "MOVE 2 Team", "MOVE 1 Staff")
	emptyFolder(t, p.A, ann, "Team")
	imapSession(t, p.A, ann, "DELETE Staff", "RENAME Team Staff")
	awaitInStep(t, p)
	for _, how := range []string{" --dry-run", ""} {
		expect(t, p.A, "undelete "+ann+how, 0, `Staff \(recovered\)  .* salaries`, `Staff  .* minutes`)
	}
	expectFolders(t, p, ann, map[string]uint32{"Staff": 1, `"Staff (recovered)"`: 1})
}
