package clients

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestABackupUnderLoadRestoresAServer(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, ""), t.TempDir()
	var delivered []string
	stop, stopped := make(chan struct{}), make(chan error)
	lmtp := must.Get(client.DialLMTP(p.A.LMTP, patience))(t)
	defer lmtp.Close()
	deliver(t, p.B, "first")
	go func() {
		for {
			subject := strconv.Itoa(len(delivered))
			err := lmtp.Deliver("ann@example.test", user, letter(subject))
			delivered = append(delivered, subject)
			select {
			case <-stop:
			case <-time.After(5 * time.Millisecond):
				if err == nil {
					continue
				}
			}
			stopped <- err
			return
		}
	}()
	for range 2 {
		must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	}
	close(stop)
	must.Succeed(t, <-stopped)
	want := append(slices.Clone(delivered), "first")
	slices.Sort(want)

	// The second has the first's bodies by hard links, and doesn't need it.
	taken := must.Get(filepath.Glob(backups + "/2*"))(t)
	for _, segment := range must.Get(filepath.Glob(taken[0] + "/bodies/*.seg"))(t) {
		if !os.SameFile(must.Get(os.Stat(segment))(t), must.Get(os.Stat(strings.Replace(segment, taken[0], taken[1], 1)))(t)) {
			t.Errorf("%s was copied twice", segment)
		}
	}
	must.Succeed(t, os.RemoveAll(taken[0]))
	says(t, must.Get(twinbox(t, p.A, "", "backup", "--check", backups))(t), "is sound")

	// Mail that is deleted after the backup must not come back with it.
	s := login(t, p.A, user)
	s.do("SELECT INBOX")
	s.do(`STORE 1 +FLAGS (\Deleted)`)
	s.do("EXPUNGE")
	before := converged(t, p, user)["INBOX"]
	out, _ := twinbox(t, p.A, "", "restore", "server", backups)
	says(t, out, "is not empty")
	restore := func(s *pair.Server) {
		s.Kill()
		must.Succeed(t, errors.Join(s.Wipe(), os.Remove(s.Witness)))
		must.Get(twinbox(t, s, "", "restore", "server", backups))(t)
	}
	awaitSafe(t, p)
	restore(p.A)
	must.Succeed(t, p.A.Start())
	var after folder
	withoutPeer(t, p, p.A, func() { after = must.Get(survey(p.A, user))(t)["INBOX"] })
	if both := converged(t, p, user)["INBOX"]; !maps.Equal(both.Mail, after.Mail) {
		t.Errorf("the restored side has %v by itself, and %v with its peer", after, both)
	}
	expect(t, "INBOX", after.contents(), want[:len(want)-1]...)
	if after.UIDValidity != before.UIDValidity || !maps.Equal(after.Mail, before.Mail) {
		t.Errorf("restoring one side renumbered %v as %v", before, after)
	}

	// With both machines gone, the backup is all there is. Every body that it names must be in it.
	p.B.Kill()
	must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness)))
	restore(p.A)
	must.Succeed(t, p.Start(t.Context()))
	last := converged(t, p, user)["INBOX"]
	got := slices.DeleteFunc(last.contents(), func(subject string) bool { return subject == "first" })
	expect(t, "INBOX", got, slices.Sorted(slices.Values(delivered[:len(got)]))...)
	if last.uidOf("first") == 0 || last.UIDValidity <= before.UIDValidity {
		t.Errorf("numbers may have been shown since the backup, yet INBOX is %v after %v", last, before.Folder)
	}

	segment := must.Get(filepath.Glob(taken[1] + "/bodies/*.seg"))(t)[0]
	damaged := must.Get(os.ReadFile(segment))(t)
	damaged[len(damaged)/2] ^= 1
	must.Succeed(t, os.WriteFile(segment, damaged, 0o600))
	out, _ = twinbox(t, p.A, "", "backup", "--check", backups)
	says(t, out, "is damaged")
}

func TestRootRestoresForTheOwnerOfTheDataFolder(t *testing.T) {
	t.Parallel()
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	const owner = 4321
	p, backups := operated(t, ""), t.TempDir()
	deliver(t, p.A, "kept")
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	p.A.Kill()
	must.Succeed(t, errors.Join(p.A.Wipe(), os.MkdirAll(p.A.Data, 0o700), os.Chown(p.A.Data, owner, owner)))
	must.Get(twinbox(t, p.A, "", "restore", "server", backups))(t)
	must.Succeed(t, filepath.Walk(p.A.Data, func(path string, info os.FileInfo, err error) error {
		if err == nil && info.Sys().(*syscall.Stat_t).Uid != owner {
			t.Errorf("the server's user doesn't own %s", path)
		}
		return err
	}))
}

func TestDeletedMailComesBackAsNewMessages(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, stayLinked), t.TempDir()
	deliver(t, p.A, "kept", "moved", "deleted")
	s := login(t, p.B, user)
	s.do("CREATE Work")
	s.append("Work", `\Seen Later`, "filed")
	s.do("SELECT INBOX")
	s.do(`STORE 3 +FLAGS (\Flagged \Deleted)`)
	must.Get(twinbox(t, p.B, "", "backup", backups))(t)
	s.do("EXPUNGE")
	s.do("MOVE 2 Junk")
	s.do("DELETE Work")
	before := converged(t, p, user)

	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", "--dry-run", backups, user))(t), "2 messages would be restored")
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", backups, user))(t), "2 messages restored")
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", backups, user))(t), "0 messages restored")
	after := converged(t, p, user)
	expect(t, "INBOX", after["INBOX"].contents(), `deleted \Flagged`, "kept")
	expect(t, "Work", after["Work"].contents(), `filed Later \Seen`)
	if uid := after["INBOX"].uidOf("deleted"); uid < before["INBOX"].UIDNext {
		t.Errorf("the message came back as UID %d, below %d", uid, before["INBOX"].UIDNext)
	}
}

func TestMailThatHasNotCrossedIsNotTakenForDeleted(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, ""), t.TempDir()
	other := p.Servers()[mailbox.Home(user).Peer()] // while they are linked, the commands ask home first
	deliver(t, other, "deleted")
	converged(t, p, user)
	pairtest.Part(t, p)
	deliver(t, other, "on one side")
	says(t, must.Get(twinbox(t, other, "", "backup", backups))(t), "apart", "may lack")

	out, _ := twinbox(t, other, "", "restore", "account", backups, user)
	says(t, out, "apart", "--alone")
	says(t, fails(t, other, "export", user, t.TempDir()), "Wrote 2 messages", "may lack mail that only the other side") // Bug K171.
	says(t, must.Get(twinbox(t, other, "", "export", "--apart", user, t.TempDir()))(t), "Wrote 2 messages", "not linked", "apart", "may lack")
	p.Wire.Heal()
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "deleted", "on one side")

	// With its peer down, the side that the backup is of can tell.
	p.Servers()[mailbox.Home(user)].Kill()
	s := login(t, other, user)
	s.do("SELECT INBOX")
	s.do(`STORE 1 +FLAGS (\Deleted)`)
	s.do("EXPUNGE")
	says(t, must.Get(twinbox(t, other, "", "restore", "account", "--alone", backups, user))(t), "1 message restored")
}

func TestOneFolderIsRestoredIntoAnother(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, stayLinked), t.TempDir()
	s := login(t, p.A, user)
	for _, name := range []string{"Work", "Play"} {
		s.do("CREATE %s", name)
		s.append(name, `\Seen`, "in "+name)
	}
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	s.do("DELETE Work")
	s.do("DELETE Play")

	out, _ := twinbox(t, p.A, "", "restore", "account", "--folder", "work", backups, user)
	says(t, out, `no mail in a folder "work", only in ["Play" "Work"]`)
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", "--folder", "Work", "--into", "Recovered", backups, user))(t), "1 message restored")
	after := converged(t, p, user)
	expect(t, "Recovered", after["Recovered"].contents(), `in Work \Seen`)
	for _, name := range []string{"Work", "Play"} {
		if _, back := after[name]; back {
			t.Errorf("%s has come back too", name)
		}
	}

	// No client could open a folder that was spelt so.
	must.Get(twinbox(t, p.A, "", "restore", "account", "--into", "Inbox", backups, user))(t)
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), `in Play \Seen`)
}

func TestDovecotReadsAnExport(t *testing.T) {
	t.Parallel()
	p := operated(t, stayLinked)
	reader := dovecot(t, "mail_location = maildir:~/Maildir\nmail_plugins = listescape\n")
	deliver(t, p.A, "1", "2")
	s := login(t, p.B, user)
	for _, name := range []string{"Work/v1.2", "Entw&APw-rfe"} {
		s.do("CREATE %s", name)
		s.append(name, `\Seen \Answered Later`, name)
		s.append(name, `\Draft $Junk`, name)
	}
	home := homeOf(t, reader)
	must.Succeed(t, os.RemoveAll(home+"/Maildir"))
	says(t, must.Get(twinbox(t, p.A, "", "export", user, home+"/Maildir"))(t), "Wrote 6 messages")
	run(t, home, "chown", "-R", "--reference", home, "Maildir")
	back := login(t, reader, user)
	for name, want := range converged(t, p, user) {
		got := must.Get(look(back.IMAP, name))(t)
		for uid, m := range got.Mail {
			got.Mail[uid] = mail{m.Subject, strings.Join(slices.Sorted(strings.FieldsSeq(strings.ReplaceAll(m.Flags, `\Recent`, ""))), " ")}
		}
		if got.UIDValidity != want.UIDValidity || got.UIDNext != want.UIDNext || !maps.Equal(got.Mail, want.Mail) {
			t.Errorf("Dovecot reads %s as %v, not %v", name, got, want)
		}
	}
}

// homeOf makes Dovecot create the user's home, and returns it.
func homeOf(t *testing.T, s *pair.Server) string {
	c := login(t, s, user)
	c.do("SELECT INBOX")
	c.do("LOGOUT")
	return must.Get(filepath.Glob(s.Data + "/mail/*/u0"))(t)[0]
}

// Bug S6. Pebble reads a log up to the first record that is damaged, and calls that its end. A server's start catches that, but a
// backup does not. `twinbox backup` copies a damaged log as it is, and `backup --check` then calls the copy sound, though
// it lacks all mail from the damage on. And `restore account` doesn't compare a backup's files with its manifest,
// so from a backup whose log is damaged it restores only some of the mail, and exits with 0.

const backedUpMessages = 20

func pairToBackUp(t *testing.T) *pair.Pair {
	p := operated(t, stayLinked)
	for i := range backedUpMessages {
		deliver(t, p.A, fmt.Sprint(i))
	}
	awaitSafe(t, p)
	return p
}

// flipBitInLog flips a bit in the middle of the latest log.
func flipBitInLog(t *testing.T, pattern string) {
	path := slices.Max(must.Get(filepath.Glob(pattern))(t))
	data := must.Get(os.ReadFile(path))(t)
	log := must.Get(os.OpenFile(path, os.O_WRONLY, 0))(t)
	defer log.Close()
	must.Get(log.WriteAt([]byte{data[len(data)/2] ^ 1}, int64(len(data)/2)))(t)
}

// emptyAndRestore empties the inbox and restores it. A command that says that it has failed has told the truth.
func emptyAndRestore(t *testing.T, p *pair.Pair, backups string) {
	s := login(t, p.B, user)
	s.do("SELECT INBOX")
	s.do(`STORE 1:* +FLAGS (\Deleted)`)
	s.do("EXPUNGE")
	out, err := twinbox(t, p.B, "", "restore", "account", backups, user)
	if n := len(converged(t, p, user)["INBOX"].Mail); err == nil && n != backedUpMessages {
		t.Errorf("every command has exited with 0, and %d of %d messages are back:\n%s", n, backedUpMessages, out)
	}
}

// Bug S6.
func TestABackupThatIsCalledSoundHoldsAllTheMail(t *testing.T) {
	t.Parallel()
	p, backups := pairToBackUp(t), t.TempDir()
	flipBitInLog(t, p.A.Data+"/meta/*.log")
	if _, err := twinbox(t, p.A, "", "backup", backups); err != nil {
		return // it has noticed
	}
	if _, err := twinbox(t, p.A, "", "backup", "--check", backups); err == nil {
		emptyAndRestore(t, p, backups)
	}
}

// Bug S6.
func TestARestoreFromADamagedBackupSaysSo(t *testing.T) {
	t.Parallel()
	for _, damaged := range []bool{false, true} {
		t.Run(fmt.Sprint("damaged=", damaged), func(t *testing.T) {
			t.Parallel()
			p, backups := pairToBackUp(t), t.TempDir()
			must.Get(twinbox(t, p.A, "", "backup", backups))(t)
			if damaged {
				flipBitInLog(t, backups+"/2*/meta/*.log")
			}
			emptyAndRestore(t, p, backups)
		})
	}
}

// Bug S6.
func TestABackupOfABodyThatHasRottedUnnoticedFails(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, ""), t.TempDir()
	deliver(t, p.A, "rotten")
	awaitSafe(t, p)
	spoil(t, p.A, "rotten", rot)
	must.Succeed(t, p.B.Stop()) // so that nothing is repaired
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	for range 2 { // the second shares that file
		says(t, fails(t, p.A, "backup", backups), "lacks 1 message", user)
		says(t, fails(t, p.A, "backup", "--check", backups), "lacks 1 message", user)
	}
	must.Succeed(t, p.B.Start())
	must.Eventually(t, func() error { _, err := twinbox(t, p.A, "", "backup", backups); return err })
	says(t, must.Get(twinbox(t, p.A, "", "backup", "--check", backups))(t), "is sound")
}

// Bug T1.
func TestABackupDoesNotShareAFileThatWasCopiedWithDamage(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, ""), t.TempDir()
	deliver(t, p.A, "precious")
	awaitSafe(t, p)
	must.Succeed(t, p.B.Stop()) // so that nothing is repaired
	sound := map[string][]byte{}
	spoil(t, p.A, "precious", func(path string, data []byte) error {
		sound[path] = data
		return rot(path, data)
	})
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	says(t, fails(t, p.A, "backup", backups), "lacks 1 message")

	// The fault passes, and the operator does as the backup has said.
	must.Succeed(t, p.A.Stop())
	for path, data := range sound {
		must.Succeed(t, os.WriteFile(path, data, 0o600))
	}
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	_, _ = twinbox(t, p.A, "", "verify") // it may complain that the peer is away
	must.Get(twinbox(t, p.A, "", "backup", backups))(t)
	must.Get(twinbox(t, p.A, "", "backup", "--check", backups))(t)
}
