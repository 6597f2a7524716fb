package main

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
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

// Bug OP5. A folder that is made again has its parent's rights.
func TestARestorePutsNoPrivateMailInASharedFolderThatHasTakenItsName(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "salaries", "minutes")
	imapSession(t, p.A, ann, "CREATE Team", "CREATE Team/Staff", "SETACL Team "+pair.User(1)+" lr", "SELECT INBOX", "MOVE 2 Team", "MOVE 1 Team/Staff")
	awaitInStep(t, p)
	root := t.TempDir()
	expect(t, p.A, "backup "+root, 0)
	emptyFolder(t, p.A, ann, "Team")
	imapSession(t, p.A, ann, "DELETE Team/Staff", "CREATE Team/Staff")
	awaitInStep(t, p)
	expect(t, p.A, "restore account "+root+" "+ann, 0, `go to Team/Staff \(recovered\)`)
	expectFolders(t, p, ann, map[string]uint32{"Team": 1, "Team/Staff": 0, `"Team/Staff (recovered)"`: 1})
}

// Bug OY1.
func TestNoMailReturnsToAFolderThatWasSharedAfterItLeft(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	for name, command := range map[string]string{"undelete": "undelete ", "restore": "restore account " + root + "/restore "} {
		t.Run(name, func(t *testing.T) {
			p, ann := startWithMail(t, "", "salaries")
			imapSession(t, p.A, ann, "CREATE Staff", "SELECT INBOX", "MOVE 1 Staff")
			awaitInStep(t, p)
			expect(t, p.A, "backup "+root+"/"+name, 0)
			emptyFolder(t, p.A, ann, "Staff")
			imapSession(t, p.A, ann, "SETACL Staff "+pair.User(1)+" lr")
			awaitInStep(t, p)
			expect(t, p.A, command+ann, 0, `Staff \(recovered\)`)
			expectFolders(t, p, ann, map[string]uint32{"Staff": 0, `"Staff (recovered)"`: 1})
		})
	}
}

// Bug OY5.
func TestASideThatIsAloneRestoresNoMailUnderANameThatItsPeerMayHaveShared(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "salaries")
	imapSession(t, p.A, ann, "CREATE Staff", "SELECT INBOX", "MOVE 1 Staff")
	awaitInStep(t, p)
	root := t.TempDir()
	expect(t, p.A, "backup "+root, 0)
	imapSession(t, p.A, ann, "DELETE Staff")
	awaitInStep(t, p)
	pairtest.Part(t, p)
	expect(t, p.A, "restore account --alone "+root+" "+ann, 0, `go to Staff \(recovered\)`)
}
