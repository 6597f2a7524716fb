package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
)

// halfRestored is an account whose INBOX is back, in a restore that has yet to bring the copies of that mail in Work.
type halfRestored struct {
	server      transfer.Client
	from        *backup.Account
	inbox, work []mailbox.Entry
	do          func(commands ...string)
}

func restoreHalf(t *testing.T) halfRestored {
	p, root := pairWithMail(t, 2), t.TempDir()
	session := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
	t.Cleanup(func() { session.Close() })
	must.Succeed(t, session.Login(pair.User(0), pair.Password))
	h := halfRestored{do: func(commands ...string) {
		for _, command := range commands {
			must.Get(session.Do("%s", command))(t)
		}
	}}
	h.do("CREATE Work", "SELECT INBOX", "COPY 1:2 Work")
	expect(t, p.A, "backup "+root, 0)
	h.do(`STORE 1:2 +FLAGS (\Deleted)`, "CLOSE", "DELETE Work")

	server := must.Get(adminFlags{configFlag: configFlag{p.A.ConfigFile}}.local())(t)
	h.server = transfer.Client{Address: server.Address, Via: server.Via}
	h.from = must.Get(must.Get(backup.Find(root))(t).OpenAccount(pair.User(0)))(t)
	t.Cleanup(func() { h.from.Close() })
	missing, _, err := h.from.Missing(t.Context(), h.server, "")
	if err != nil || len(missing) != 2 || missing[0].Folder != mailbox.Inbox {
		t.Fatal(missing, err)
	}
	h.inbox, h.work = missing[0].Deleted, missing[1].Deleted
	h.bring(t, mailbox.Inbox, h.inbox)
	return h
}

func (h halfRestored) bring(t *testing.T, folder string, entries []mailbox.Entry) {
	must.Get(h.from.Return(t.Context(), h.server, backup.Missing{Folder: folder, Deleted: entries}))(t)
}

// Bug J19.
func TestAUsersCopyIsNotTakenForAnotherRestores(t *testing.T) {
	t.Parallel()
	h := restoreHalf(t)
	h.do("SELECT INBOX", "COPY 1 Sent")
	h.bring(t, "Work", h.work)
}

// Bug J19. The check holds the account. It once compared each copy with each UIDL, for each entry, which takes minutes for this batch. Only the last entry fails it.
func TestManyCopiesOfOneMessageAreCheckedAtOnce(t *testing.T) {
	t.Parallel()
	h := restoreHalf(t)
	var known []string
	for i := range 40_000 {
		known = append(known, fmt.Sprintf("%032x", i))
	}
	copies := slices.Repeat(h.inbox[:1], 64)
	for i := range copies {
		copies[i].Message = mailbox.ID{1, byte(i)}
		known = append(known, copies[i].Message.String())
	}
	h.bring(t, mailbox.Inbox, copies)
	known = append(known, h.inbox[0].Message.UIDL(h.inbox[0].UIDL))
	batch := append(slices.Repeat(h.work[:1], 10_000), h.work[1])
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	_, err := h.server.Append(ctx, transfer.Append{Account: pair.User(0), Folder: "Work", Entries: batch, Except: known}, func(*transfer.Writer) error { return nil })
	if err == nil || !strings.Contains(err.Error(), "coming back already") {
		t.Errorf("the batch got %v, want a refusal for the message that another restore has brought", err)
	}
}

// Bug J22. No earlier backup shows that the pair has had mail, and the machine has no witness that would.
func TestTheFirstBackupOfANewMachineIsNotCalledWhole(t *testing.T) {
	t.Parallel()
	p, root := pairWithMail(t, 3), t.TempDir()
	awaitCalm(t, p)
	must.Succeed(t, errors.Join(p.Stop(), p.B.Wipe(), os.Remove(p.B.Witness)))
	start(t, p.B)
	expect(t, p.B, "backup "+root, 1, "is incomplete")
	if whole := must.Get(filepath.Glob(filepath.Join(root, "*Z")))(t); len(whole) > 0 {
		t.Errorf("%v would be taken for the newest", whole)
	}
	start(t, p.A)
	must.Eventually(t, func() error { return command(t, "backup", root, "--config", p.B.ConfigFile).Run() })
}

// Bug J22.
func TestANewPairCanBeBackedUpAsSoonAsItHasStarted(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	start(t, p.A, p.B)
	for _, s := range p.Servers() {
		expect(t, s, "backup "+t.TempDir(), 0)
	}
}

// Bug N8. The backup of a side whose disk is empty, or is being rebuilt, only warned. It was then "the newest", and a restore from the folder took it.
func TestTheBackupOfAnEmptyDiskIsNotTheNewest(t *testing.T) {
	t.Parallel()
	p, root := pairWithMail(t, 3), t.TempDir()
	awaitCalm(t, p)
	expect(t, p.A, "backup "+root, 0)
	must.Succeed(t, errors.Join(p.Stop(), p.A.Wipe(), p.B.Wipe()))
	start(t, p.A)
	expect(t, p.A, "backup "+root, 1)
	for _, taken := range must.Get(filepath.Glob(filepath.Join(root, "*Z.*")))(t) {
		expect(t, p.A, "backup --check "+taken, 1, "is incomplete")
	}

	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	out := expect(t, p.A, "restore server "+root, 0)
	start(t, p.A, p.B)
	acknowledgeBothLost(t, p)
	awaitCalm(t, p)
	if n := inbox(p.A.IMAP, pair.User(0), pair.Password); n != 3 {
		t.Errorf("the restored inbox has %d messages of 3: %s", n, out)
	}
}

// acknowledgeBothLost is the operator's last step once a backup has taken the place of both disks.
func acknowledgeBothLost(t *testing.T, p *pair.Pair) {
	t.Helper()
	awaitStatus(t, p.A, "the sides have met", func(p status.Pair) bool { return p.State == status.Linked })
	expect(t, p.A, "loss acknowledge --yes", 0, "no sound disk")
}

// Bug O6. "The newest" backup is the one whose name sorts last, and names come from the clock. After one run by a clock that was ahead, that backup
// is the newest until its date comes: `backup --check` reads no later one, and a restore from the folder lacks all mail that has come since.
func TestTheNewestBackupIsTheLastThatWasTaken(t *testing.T) {
	t.Parallel()
	for name, years := range map[string]int{"control: the clock is right": 0, "the clock was a year ahead, once": 1} {
		t.Run(name, func(t *testing.T) {
			p, root := pairtest.Start(t, pair.Options{}), t.TempDir()
			must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "first"))
			awaitCalm(t, p)
			expect(t, p.A, "backup "+root, 0)
			taken := must.Get(filepath.Glob(filepath.Join(root, "2*Z")))(t)[0]
			must.Succeed(t, os.Rename(taken, filepath.Join(root, time.Now().UTC().AddDate(years, 0, 0).Format("20060102T150405.000Z"))))

			must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "second"))
			awaitCalm(t, p)
			if command(t, "backup", root, "--config", p.A.ConfigFile).Run() != nil {
				return // the operator is told
			}
			must.Succeed(t, errors.Join(p.Stop(), p.A.Wipe(), p.B.Wipe()))
			out := expect(t, p.A, "restore server "+root, 0)
			start(t, p.A, p.B)
			acknowledgeBothLost(t, p)
			awaitCalm(t, p)
			if n := inbox(p.A.IMAP, pair.User(0), pair.Password); n != 2 {
				t.Errorf("the last backup has 2 messages, and the restored inbox %d: %s", n, out)
			}
		})
	}
}

// Bug KL12.
func TestARestorePutsNoMailInAFolderThatIsSharedWhileItRuns(t *testing.T) {
	t.Parallel()
	h := restoreHalf(t)
	h.do("CREATE Team", "SETACL Team "+pair.User(1)+" lr", "RENAME Team Work")
	folders := must.Get(h.from.Return(t.Context(), h.server, backup.Missing{Folder: "Work", To: "Work", Deleted: h.work}))(t)
	if !slices.Equal(folders, []string{"Work (recovered)"}) {
		t.Errorf("the mail went to %q", folders)
	}
}
