package clients

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// spoil stops a server, and applies harm to each file that holds a letter whose subject begins so. Letters are too short to be compressed.
func spoil(t *testing.T, s *pair.Server, subject string, harm func(path string, data []byte) error) {
	t.Helper()
	must.Succeed(t, s.Stop())
	found := false
	for _, path := range must.Get(filepath.Glob(s.Data + "/bodies/*.seg"))(t) {
		if data := must.Get(os.ReadFile(path))(t); bytes.Contains(data, []byte("About "+subject)) {
			found = true
			must.Succeed(t, harm(path, data))
		}
	}
	if !found {
		t.Fatalf("no file holds %q", subject)
	}
}

func remove(path string, _ []byte) error { return os.Remove(path) }

// rot is damage that only reading the message can find.
func rot(path string, data []byte) error {
	return os.WriteFile(path, bytes.ReplaceAll(data, []byte("About"), []byte("Abuot")), 0o600)
}

// awaitStatus waits until `twinbox status` says all of some things.
func awaitStatus(t *testing.T, s *pair.Server, want ...string) {
	t.Helper()
	must.Eventually(t, func() error {
		out, _ := twinbox(t, s, "", "status")
		for _, text := range want {
			if !strings.Contains(out, text) {
				return fmt.Errorf("the status lacks %q:\n%s", text, out)
			}
		}
		return nil
	})
}

func fails(t *testing.T, s *pair.Server, args ...string) string {
	t.Helper()
	out, err := twinbox(t, s, "", args...)
	if err == nil {
		t.Fatalf("twinbox %v exits with 0, and says %q", args, out)
	}
	return out
}

func TestMbsyncGetsAMessageThatCouldNotBeReadAtFirst(t *testing.T) {
	pairtest.Need(t, "mbsync", "isync")
	t.Parallel()
	p, certFile := startWithTLS(t, "")
	m := maildir{t, t.TempDir(), certFile}
	deliver(t, p.A, "1")
	converged(t, p, user)
	m.sync(p.A)
	deliver(t, p.A, "2")
	converged(t, p, user)
	must.Succeed(t, p.B.Stop())
	spoil(t, p.A, "2", remove)
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	deliver(t, p.A, "3")

	m.sync(p.A)
	expect(t, "the Maildir while the peer is away", m.contents(), "1", "3")
	must.Succeed(t, p.B.Start())
	converged(t, p, user)
	m.sync(p.A)
	expect(t, "the Maildir", m.contents(), "1", "2", "3")
}

func TestLostMailIsNamedUntilItIsRestored(t *testing.T) {
	t.Parallel()
	p, good, bad := operated(t, ""), t.TempDir(), t.TempDir()
	deliver(t, p.A, "precious")
	before := converged(t, p, user)["INBOX"]
	must.Get(twinbox(t, p.A, "", "backup", good))(t)

	// One file goes, and then the other side's disk.
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe()))
	spoil(t, p.A, "precious", remove)
	must.Succeed(t, p.A.Start())
	awaitStatus(t, p.A, "CRITICAL: side a has 1 damaged message", user)
	says(t, fails(t, p.A, "backup", bad), "Wrote", "lacks 1 message", user)
	says(t, fails(t, p.A, "backup", "--check", bad), "lacks 1 message", user)
	says(t, fails(t, p.A, "loss", "acknowledge", "--yes"), "the peer is away")
	must.Succeed(t, p.B.Start())
	must.Eventually(t, func() error {
		if out, _ := twinbox(t, p.B, "", "status", "--json"); !strings.Contains(out, `"state":"linked"`) || strings.Count(out, `"lost_bodies":1`) != 2 {
			return errors.New(out)
		}
		return nil
	})
	says(t, fails(t, p.B, "loss"), user, "INBOX", "lost on both sides")
	says(t, fails(t, p.B, "export", user, t.TempDir()+"/mail"), "lacks 1 message")

	says(t, fails(t, p.A, "restore", "account", bad, user), "this backup lacks 1 message too")
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", good, user))(t), "1 message restored")
	says(t, must.Get(twinbox(t, p.A, "", "loss"))(t), "No mail is known")
	awaitStatus(t, p.A, "OK: linked")
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", good, user))(t), "0 messages restored")
	awaitSafe(t, p)
	p.Wire.Cut() // so that each side must have it
	after := converged(t, p, user)["INBOX"]
	expect(t, "INBOX", after.contents(), "precious")
	if after.UIDValidity != before.UIDValidity {
		t.Errorf("INBOX was %v, and is %v", before, after)
	}
}

// The message has a fact and no UID, so whatever goes by the folder would miss it.
func TestWithdrawnMailIsNeitherLeftOutInSilenceNorRestoredTwice(t *testing.T) {
	pairtest.Need(t, "mbsync", "isync")
	t.Parallel()
	p, certFile := startWithTLS(t, "")
	good := t.TempDir()
	deliver(t, p.A, "precious")
	converged(t, p, user)
	must.Get(twinbox(t, p.A, "", "backup", good))(t)
	must.Succeed(t, p.B.Stop())
	spoil(t, p.A, "precious", remove)
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	deliver(t, p.A, "later")
	maildir{t, t.TempDir(), certFile}.sync(p.A) // which has the UID withdrawn

	says(t, fails(t, p.A, "export", user, t.TempDir()+"/mail"), "Wrote 1 message", "lacks 1 message")
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", "--alone", good, user))(t), "1 message restored")
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", "--alone", good, user))(t), "0 messages restored")
	must.Succeed(t, p.B.Start())
	awaitStatus(t, p.A, "OK: linked")
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "later", "precious")
	says(t, must.Get(twinbox(t, p.A, "", "export", user, t.TempDir()+"/mail"))(t), "Wrote 2 messages")
}

// Nobody has read these, so neither side knows of its damage.
func TestRotOnBothDisksIsFoundByARestoreOrAcknowledged(t *testing.T) {
	t.Parallel()
	p, good, bad := operated(t, ""), t.TempDir(), t.TempDir()
	deliver(t, p.A, "saved")
	converged(t, p, user)
	must.Get(twinbox(t, p.A, "", "backup", good))(t)
	deliver(t, p.A, "doomed")
	awaitStatus(t, p.A, "OK: linked")
	converged(t, p, user)
	for _, s := range p.Servers() {
		spoil(t, s, "", rot)
	}
	must.Succeed(t, p.Start(t.Context()))
	awaitStatus(t, p.A, "OK: linked")

	says(t, fails(t, p.A, "restore", "account", good, user), "1 message restored", "lacks 1 message")
	says(t, fails(t, p.A, "backup", bad), "lacks 1 message", user)
	says(t, fails(t, p.A, "backup", "--check", bad), "lacks 1 message", user)
	deliver(t, p.B, "later")
	awaitStatus(t, p.B, "CRITICAL", user)
	says(t, fails(t, p.B, "loss", "acknowledge"), "nothing was changed")
	says(t, must.Get(twinbox(t, p.B, "", "loss", "acknowledge", "--yes", "--account", "u1@example.test"))(t), "0 messages deleted")
	says(t, must.Get(twinbox(t, p.B, "", "loss", "acknowledge", "--yes"))(t), user, "1 message deleted")
	awaitStatus(t, p.A, "OK: linked")
	expect(t, "INBOX", converged(t, p, user)["INBOX"].contents(), "later", "saved")
}

// Bug Q9. The operator restores, and tells, whomever these name. The old name may be somebody else's by now.
func TestLostMailIsListedUnderItsOwnersPresentName(t *testing.T) {
	t.Parallel()
	const renamed = "renamed@example.test"
	p := operated(t, "")
	deliver(t, p.A, "precious")
	converged(t, p, user)
	must.Get(twinbox(t, p.A, "", "account", "rename", user, renamed))(t)
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe()))
	spoil(t, p.A, "precious", remove)
	must.Succeed(t, p.A.Start())
	awaitStatus(t, p.A, "CRITICAL: side a has 1 damaged message")
	for _, command := range []string{"status", "loss"} {
		if out := fails(t, p.A, command); !strings.Contains(out, renamed) || strings.Contains(out, user) {
			t.Errorf("%s says:\n%s", command, out)
		}
	}
}

// Bug S4. `twinbox verify` exits with 0 and says "both copies are whole and the same" while one side lacks messages. The scrub finds
// each body that has yet to arrive and asks the peer for it, but ignores a failure to store it, as on a full disk, and
// counts only the bodies that are on the list of losses. The other disk then has the only copy of that mail.
func TestVerifyDoesNotCallASideWholeThatLacksMail(t *testing.T) {
	t.Parallel()
	p := operated(t, stayLinked)
	deliver(t, p.A, "on both")
	awaitSafe(t, p)
	says(t, must.Get(twinbox(t, p.A, "", "verify"))(t), "whole and the same")

	must.Succeed(t, p.B.Stop())
	must.Succeed(t, p.B.Configure(fmt.Sprintf("admin.peer = %q\ndisk_budget = \"1B\"\n%s", p.A.Admin, stayLinked)))
	must.Succeed(t, p.B.Start())
	awaitStatus(t, p.A, "side b is out of disk", "linked")
	deliver(t, p.A, "only on a", "only on a too")
	awaitStatus(t, p.A, "on this disk only          2 messages")

	if out, err := twinbox(t, p.A, "", "verify"); err == nil {
		t.Errorf("side b lacks two of the three messages, yet verify exits with 0:\n%s", out)
	}
}

// Bug V4.
func TestCommandsNameLostMailThatTheyPassOver(t *testing.T) {
	t.Parallel()
	p, late := operated(t, ""), t.TempDir()
	deliver(t, p.A, "precious")
	deliver(t, p.A, "sound")
	awaitSafe(t, p)
	spoil(t, p.A, "precious", rotOf("precious"))
	spoil(t, p.B, "precious", rotOf("precious"))
	must.Succeed(t, errors.Join(p.A.Start(), p.B.Start()))
	awaitStatus(t, p.A, "linked")
	must.Eventually(t, func() error {
		_, _ = twinbox(t, p.A, "", "verify") // it fails, as the mail is lost
		if out, _ := twinbox(t, p.A, "", "status", "--json"); strings.Count(out, `"lost_bodies":1`) != 2 {
			return errors.New(out)
		}
		if out, _ := twinbox(t, p.A, "", "mail", "expunge", user, "--folder", "*", "--since", "1d", "--dry-run"); !strings.Contains(out, "is hidden") {
			return errors.New(out)
		}
		return nil
	})
	says(t, fails(t, p.A, "mail", "search", user, "--folder", "*", "--since", "1d"), "is hidden")
	must.Get(twinbox(t, p.A, "", "mail", "search", user, "--folder", "*", "--larger", "1MiB"))(t)

	fails(t, p.A, "backup", late)
	must.Get(twinbox(t, p.A, "", "loss", "acknowledge", "--yes"))(t)
	says(t, fails(t, p.A, "restore", "account", late, user), "INBOX: the backup has no sound copy of a hidden message", "this backup lacks 1 message too")
}

// rotOf damages only the letter with that subject.
func rotOf(subject string) func(string, []byte) error {
	return func(path string, data []byte) error {
		return os.WriteFile(path, bytes.ReplaceAll(data, []byte("About "+subject), []byte("Abuot "+subject)), 0o600)
	}
}
