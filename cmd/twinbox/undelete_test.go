package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
)

// roomy keeps deleted mail from giving way on a machine whose own disk is over 75% full.
const roomy = "disk_budget = '100MiB'\n"

func startWithMail(t *testing.T, config string, subjects ...string) (_ *pair.Pair, user string) {
	p := pairtest.Start(t, pair.Options{Users: 2, Config: roomy + config})
	awaitInStep(t, p)
	for _, subject := range subjects {
		must.Succeed(t, deliver(p.A.LMTP, pair.User(0), subject))
	}
	return p, pair.User(0)
}

func awaitInStep(t *testing.T, p *pair.Pair) {
	t.Helper()
	awaitStatus(t, p.A, "both disks have all", func(now status.Pair) bool {
		return !slices.ContainsFunc(now.Sides[:], func(s status.Side) bool { return !s.CaughtUp || s.Rebuilding || s.Backlog.Accounts > 0 })
	})
}

func emptyFolder(t *testing.T, s *pair.Server, user, folder string) {
	t.Helper()
	imapSession(t, s, user, "SELECT "+folder, `STORE 1:* +FLAGS.SILENT (\Deleted)`, "CLOSE")
}

func TestUndeletedMailReturnsOnceWhereItWas(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "flagged", "filed", "renamed", "trashed", "copied", "twice")
	imapSession(t, p.A, ann, "CREATE Work/2026", "CREATE Old", "SELECT INBOX", `STORE 1 +FLAGS (\Flagged $Label)`,
		"COPY 6 Drafts", "COPY 5 Sent", "COPY 4 Trash", "MOVE 3 Old", "MOVE 2 Work/2026", "DELETE Work/2026")
	expect(t, p.A, "mail expunge "+ann+" --folder INBOX --subject twice", 0) // with no \Deleted, which would say that it was filed in Drafts
	for _, folder := range []string{"INBOX", "Trash", "Old", "Drafts"} {
		emptyFolder(t, p.B, ann, folder)
	}
	next := must.Get(imapSession(t, p.A, ann, "RENAME Old New").Do("STATUS INBOX (UIDNEXT)"))(t).Folder().UIDNext
	awaitInStep(t, p)
	expect(t, p.A, "status", 0, `deleted mail +8 messages, \S+ \S+, reaches back`)

	expect(t, p.A, "undelete "+ann+" --dry-run", 0, "Would bring back 6 messages", "Skipped 2 deleted messages")
	expect(t, p.A, "undelete "+ann+" --deleted-since 2999-01-01", 0, "Brought back 0 messages")
	expect(t, p.A, "undelete nobody@example.test", 1, "no such account")
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 0})

	expect(t, p.B, "undelete "+ann+" --subject flagged --deleted-since 1h", 0, `INBOX  deleted 2.* flagged\n`, "Brought back 1 message")
	back := must.Get(imapSession(t, p.A, ann, "EXAMINE INBOX").Do("FETCH 1 (UID FLAGS)"))(t).Messages()[0]
	if flags := slices.Sorted(slices.Values(back.Flags)); back.UID < next || !slices.Equal(flags, []string{"$Label", `\Flagged`}) {
		t.Errorf("it is back as UID %d with %q, and UIDNEXT was %d", back.UID, flags, next)
	}
	var runs sync.WaitGroup
	for _, s := range p.Servers() {
		runs.Go(func() { expect(t, s, "undelete "+ann, 0) })
	}
	runs.Wait()
	expect(t, p.B, "undelete "+ann, 0, "Brought back 0 messages")
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 3, "Work/2026": 1, "New": 1, "Drafts": 1, "Sent": 1, "Trash": 0})

	emptyFolder(t, p.A, ann, "INBOX")
	expect(t, p.A, "undelete "+ann+" --folder INBOX --into Found", 0, "Brought back 3 messages")
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 0, "Found": 3})
}

func TestUndeleteAsksBothSides(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "one", "two")
	for _, lost := range p.Servers() {
		emptyFolder(t, lost, ann, "INBOX")
		awaitInStep(t, p)
		lost.Kill()
		must.Succeed(t, lost.Wipe())
		must.Succeed(t, lost.Start())
		awaitInStep(t, p)
		expect(t, lost, "undelete "+ann+" --text o", 0, "Brought back 2 messages")
		expect(t, p.A, "undelete "+ann, 0, "Brought back 0 messages")
		expectFolders(t, p, ann, map[string]uint32{"INBOX": 2})
	}
	emptyFolder(t, p.A, ann, "INBOX")
	awaitInStep(t, p)
	must.Succeed(t, p.Stop())
	for _, s := range p.Servers() { // each by itself
		must.Succeed(t, s.Start())
		must.Await(t, "it is alone", func() bool { return readyz(s) == "ready, alone" })
		expect(t, s, "undelete "+ann, 1, "--alone")
		expect(t, s, "undelete --alone "+ann, 0, "Brought back 2 messages")
		must.Succeed(t, s.Stop())
	}
	must.Succeed(t, p.Start(t.Context()))
	awaitInStep(t, p)
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 2})
}

func TestPurgedMailCannotBeUndeleted(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "bob's", "ann's")
	imapSession(t, p.A, ann, "SELECT INBOX", "COPY 1 Junk")
	emptyFolder(t, p.A, ann, "Junk")
	awaitInStep(t, p)
	expect(t, p.A, "mail expunge "+ann+" --folder INBOX --subject bob --purge", 0, "Expunged 1 message")
	expect(t, p.A, "mail expunge "+ann+" --folder INBOX --subject ann", 0, "Expunged 1 message")
	expect(t, p.B, "undelete "+ann, 0, "ann's\nBrought back 1 message")
}

// Bugs S33 and S36.
func TestNoPurgeOrLegalHoldSucceedsOnOneSide(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "bob's")
	must.Succeed(t, p.B.Stop())
	must.Await(t, "it is alone", func() bool { return readyz(p.A) == "ready, alone" })
	expect(t, p.A, "mail expunge "+ann+" --folder INBOX --subject bob --purge --apart", 1, "needs both sides")
	must.Succeed(t, hasFolders(imapSession(t, p.A, ann), map[string]uint32{"INBOX": 1}))
	expect(t, p.A, "account set "+ann+" --legal-hold", 1, "run this again")
	expect(t, p.A, "quota "+ann, 0, "legal hold")
}

// As in the runbook's "A link would mix two people's mail".
func TestANewMachineThatWasResumedPurgesAlone(t *testing.T) {
	t.Parallel()
	p, ann := pairtest.New(t, pair.Options{Config: roomy}), pair.User(0)
	must.Succeed(t, p.A.Start())
	must.Eventually(t, func() error {
		_, err := p.A.Command(t.Context(), "resume", "--yes")
		return err
	})
	must.Await(t, "it is alone", func() bool { return readyz(p.A) == "ready, alone" })
	must.Succeed(t, deliver(p.A.LMTP, ann, "the new owner's"))
	expect(t, p.A, "mail expunge "+ann+" --apart --folder * --every-message", 0, "Expunged 1 message")
	expect(t, p.A, "undelete "+ann+" --alone --into INBOX", 0, "Brought back 1 message")
	expect(t, p.A, "mail expunge "+ann+" --apart --folder * --every-message --purge", 0, "Expunged 1 message")
	expect(t, p.A, "undelete "+ann+" --alone", 0, "Brought back 0 messages")
}

func TestMailThatWasMovedToAnotherAccountIsNotUndeleted(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "moved", "deleted")
	imapSession(t, p.A, ann, "SETACL INBOX "+pair.User(1)+" lrswite")
	imapSession(t, p.A, pair.User(1), "SELECT Shared/"+ann+"/INBOX", "MOVE 1 Junk", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE")
	awaitInStep(t, p)
	expect(t, p.A, "undelete --all", 0, "deleted\nBrought back 1 message")
}

func TestKeepDeletedZeroKeepsNothing(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "keep_deleted = 0", "one")
	emptyFolder(t, p.A, ann, "INBOX")
	expect(t, p.A, "undelete "+ann, 0, "Brought back 0 messages")
}

// Bug K283.
func TestNoSlipReleasesALegalHold(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "evidence")
	expect(t, p.A, "account set "+ann+" --legal-hold", 0)
	for _, slip := range []string{"--legal-hold --release-legal-hold", "--release-legal-hold --legal-hold", "--legal-hold=false", "--release-legal-hold=false"} {
		if out, err := p.A.Command(t.Context(), append([]string{"account", "set", ann}, strings.Fields(slip)...)...); err == nil {
			t.Errorf("%s is taken: %s", slip, out)
		}
		expect(t, p.A, "quota "+ann, 0, "legal hold")
	}
}

func TestALegalHoldKeepsAllUntilItIsReleased(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "keep_deleted = 0", "evidence", "live")
	exported := func(folder string, want int) {
		t.Helper()
		dir := filepath.Join(t.TempDir(), "out")
		expect(t, p.B, "export --deleted "+ann+" "+dir, 0)
		if files := must.Get(filepath.Glob(filepath.Join(dir, folder, "cur", "*")))(t); len(files) != want {
			t.Errorf("the export has %q in %s, want %d", files, folder, want)
		}
	}
	expect(t, p.A, "account set nobody@example.test --legal-hold", 1, "no such account")
	expect(t, p.A, "account set "+ann+" --legal-hold", 0, "is under a legal hold")
	expect(t, p.A, "account set "+ann+" --quota 1GiB", 0)
	expect(t, p.A, "mail expunge "+ann+" --folder INBOX --subject evidence --purge", 1, "legal hold")
	expect(t, p.A, "mail expunge "+ann+" --folder INBOX --subject evidence", 0)
	awaitInStep(t, p)
	expect(t, p.B, "quota --all", 0, ann+`.* legal hold, with \d+ B of deleted mail\n.*messages\n$`)

	// Side a comes back from its backup, and then side b from side a.
	backups := t.TempDir()
	expect(t, p.A, "backup "+backups, 0)
	for _, s := range p.Servers() {
		must.Succeed(t, s.Stop())
		must.Succeed(t, s.Wipe())
		if s == p.A {
			expect(t, s, "restore server "+backups, 0)
		}
		must.Succeed(t, s.Start())
		awaitInStep(t, p)
	}
	expect(t, p.A, "account remove "+ann, 0)
	expect(t, p.A, "account erase "+ann, 1, "legal hold")
	exported(".Deleted mail.INBOX", 1)
	exported(".", 1)

	expect(t, p.B, "account set "+ann+" --release-legal-hold", 0, "under no legal hold")
	expect(t, p.A, "account erase "+ann, 0)
}

func TestABackupSuppliesHeldMailThatBothDisksHaveLost(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "evidence")
	expect(t, p.A, "account set "+ann+" --legal-hold", 0)
	emptyFolder(t, p.A, ann, "INBOX")
	backups := t.TempDir()
	expect(t, p.A, "backup "+backups, 0)
	must.Succeed(t, p.Stop())
	for _, s := range p.Servers() {
		for _, file := range must.Get(filepath.Glob(filepath.Join(s.Data, "bodies", "*.seg")))(t) {
			must.Succeed(t, os.Remove(file))
		}
	}
	must.Succeed(t, p.Start(t.Context()))
	awaitStatus(t, p.A, "the loss is known", func(now status.Pair) bool { return now.Sides[0].Linked && now.Sides[0].LostBodies > 0 })
	awaitInStep(t, p)
	expect(t, p.A, "loss", 2, `INBOX \(deleted\)`)
	expect(t, p.A, "restore account "+backups+" "+ann, 0, "deleted mail: 1 message that neither disk had")
	expect(t, p.A, "undelete "+ann, 0, "Brought back 1 message")
}

func TestALegalHoldOutlastsKeepRemoved(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, `keep_removed = "1ms"`, "evidence")
	bob := pair.User(1)
	must.Succeed(t, deliver(p.A.LMTP, bob, "the control"))
	expect(t, p.A, "account set "+ann+" --legal-hold", 0)
	expect(t, p.A, "account remove "+ann, 0)
	expect(t, p.A, "account remove "+bob, 0)
	erased := func(name string) bool { return strings.Contains(p.A.Log()+p.B.Log(), "action=erase account="+name) }
	must.Await(t, "the other account is erased", func() bool { return erased(bob) })
	expect(t, p.A, "export "+ann+" "+filepath.Join(t.TempDir(), "out"), 0, "Wrote 1 message")
	expect(t, p.A, "account set "+ann+" --release-legal-hold", 0)
	must.Await(t, "the released account is erased", func() bool { return erased(ann) })
}

func TestRestoringAFolderTakesSubfoldersAndPatterns(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "", "1", "2", "3", "4", "5")
	imapSession(t, p.A, ann, "CREATE Work", "CREATE Work/Old", "CREATE Workshop", "SELECT INBOX", "MOVE 1 Work", "MOVE 1 Work/Old", "MOVE 1 Workshop", "MOVE 1 Sent")
	backups := t.TempDir()
	expect(t, p.A, "backup "+backups, 0)
	expect(t, p.A, "mail expunge "+ann+" --folder * --every-message --purge", 0)
	restore := "restore account " + backups + " " + ann
	expect(t, p.A, restore+" --folder Work --folder Nowhere", 1, `no mail in a folder "Nowhere"`)
	expect(t, p.A, restore+" --folder Work", 0, "Work/Old: 1 message", "2 messages restored")
	expect(t, p.A, restore+` --folder Wor* --folder \Sent`, 0, "2 messages restored")
	expectFolders(t, p, ann, map[string]uint32{"INBOX": 0, "Work": 1, "Work/Old": 1, "Workshop": 1, "Sent": 1})
}

var undeleted = flag.Int("undeleted", 2500, "how many messages TestUndeletingALargeFolder brings back; add -v to see how long that takes")

func TestUndeletingALargeFolder(t *testing.T) {
	t.Parallel()
	p, ann := startWithMail(t, "")
	const senders = 50
	var sending errgroup.Group
	for sender := range senders {
		c := must.Get(client.DialLMTP(p.A.LMTP, patience))(t)
		sending.Go(func() (err error) {
			defer c.Close()
			for i := sender; i < *undeleted && err == nil; i += senders {
				err = c.Deliver("s@sender.test", ann, fmt.Appendf(nil, "Subject: %d\r\n\r\n%s", i, strings.Repeat("A line of text.\r\n", 250)))
			}
			return err
		})
	}
	must.Succeed(t, sending.Wait())
	emptyFolder(t, p.A, ann, "INBOX")
	awaitInStep(t, p)
	began := time.Now()
	expect(t, p.A, "undelete "+ann, 0)
	t.Logf("%d messages came back in %v", *undeleted, time.Since(began))
	expectFolders(t, p, ann, map[string]uint32{"INBOX": uint32(*undeleted)})
}
