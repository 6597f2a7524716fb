package main

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/backup"
)

// Bug OY7.
func TestARestoreIsTakenBackWhereverItsMailIs(t *testing.T) {
	d := newDrill(t)
	restore := "restore account " + d.backup + " first@x"
	expect(t, d.A, restore+" --undo", 0, "0 restored messages")
	d.holds(d.B, "INBOX", "one")
	d.expunge(d.A)
	awaitCalm(t, d.Pair)
	expect(t, d.A, restore+" --into Work", 0, "1 message restored")
	expect(t, d.A, restore+" --undo --dry-run", 0, "1 restored message would be")
	d.holds(d.B, "Work", "one")
	expect(t, d.A, restore+" --undo", 0, "1 restored message taken back")
	d.holds(d.B, "Work")
}

// Bug OT2.
func TestAnUndoTakesOnlyWhatTheLastRestoreHasBrought(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "undeleted", "wanted", "spam")
	awaitInStep(t, p)
	root, other := t.TempDir(), t.TempDir()
	expect(t, p.A, "backup "+root, 0)
	expect(t, p.A, "backup "+other, 0)
	restore := "restore account " + root + " " + ann
	for _, step := range [][2]string{{"undeleted", "undelete " + ann}, {"wanted", restore}, {"spam", restore + " --into Found"}} {
		expect(t, p.A, "mail expunge "+ann+" --folder INBOX --subject "+step[0], 0)
		awaitInStep(t, p)
		expect(t, p.A, step[1], 0, "1 message")
	}
	awaitInStep(t, p)
	expect(t, p.A, "backup "+root, 0)
	expect(t, p.A, "restore account "+other+" "+ann+" --undo", 1, "no such restore")
	expect(t, p.A, restore+" --into Found --undo", 0, "1 restored message taken back")
	expect(t, p.A, restore+" --undo", 0, "0 restored messages")
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 2, "Found": 0})
}

// Bug PV1.
func TestAnUndoTakesTheRestoreThatNamedItsBackupAsItDoes(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "contract")
	root := t.TempDir()
	backUpAndDelete := func() {
		awaitInStep(t, p)
		expect(t, p.A, "backup "+root, 0)
		emptyFolder(t, p.A, ann, "INBOX")
		awaitInStep(t, p)
	}
	backUpAndDelete()
	older := must.Get(backup.Find(root))(t).Dir
	must.Succeed(t, deliver(p.A.LMTP, ann, "spam"))
	backUpAndDelete()
	expect(t, p.A, "restore account "+root+" "+ann+" --into Junk", 0, "1 message restored")
	awaitInStep(t, p)
	expect(t, p.A, "restore account "+older+" "+ann, 0, "1 message restored")
	expect(t, p.A, "restore account "+must.Get(backup.Find(root))(t).Dir+" "+ann+" --undo --dry-run", 0, "1 restored message would be")
	expect(t, p.A, "restore account "+root+" "+ann+" --undo", 0, "1 restored message taken back")
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 1, "Junk": 0})
}

// Bugs OG8 and CV3.
func TestTheUndoOfARestoreThatBroughtNothingTakesNothing(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "contract")
	root := t.TempDir()
	awaitInStep(t, p)
	expect(t, p.A, "backup "+root, 0)
	emptyFolder(t, p.A, ann, "INBOX")
	awaitInStep(t, p)
	expect(t, p.A, "restore account "+root+" "+ann, 0, "1 message restored")
	awaitInStep(t, p)
	expect(t, p.A, "backup "+root, 0)
	expect(t, p.A, "restore account "+root+" "+ann+" --folder Sent", 1, "no mail in a folder")
	expect(t, p.A, "restore account "+root+" "+ann+" --folder INBOX --undo --dry-run", 0, "1 restored message would be")
	expect(t, p.A, "restore account "+root+" "+ann, 0, "0 messages restored")
	for _, only := range []string{"", " --folder INBOX"} {
		expect(t, p.A, "restore account "+root+" "+ann+" --undo"+only, 0, "0 restored messages taken back")
	}
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 1})
}
