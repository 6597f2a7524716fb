package clients

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"filippo.io/age"

	"twinbox.dev/twinbox/internal/lab/must"
)

func newAgeKey(t *testing.T) (key *age.X25519Identity, file string) {
	//lint:ignore SA1019 This is what age-keygen makes by default.
	key, file = must.Get(age.GenerateX25519Identity())(t), filepath.Join(t.TempDir(), "key")
	must.Succeed(t, os.WriteFile(file, []byte("# as age-keygen writes it\n"+key.String()+"\n"), 0o600))
	return key, file
}

func TestAnEncryptedBackup(t *testing.T) {
	t.Parallel()
	p, backups := operated(t, stayLinked), t.TempDir()
	key, keyFile := newAgeKey(t)
	other, otherFile := newAgeKey(t)
	refuses := func(why string, args ...string) {
		t.Helper()
		if out, err := twinbox(t, p.A, "", args...); err == nil || !strings.Contains(out, why) {
			t.Errorf("%s: got %v, want a failure with %q\n%s", args, err, why, out)
		}
	}
	for _, subject := range []string{"first", "second"} {
		deliver(t, p.A, subject)
		// After a restart the metadata has tables, which are read from their ends, and not only a log.
		must.Succeed(t, errors.Join(p.A.Stop(), p.A.Start(), p.A.WaitReady(t.Context())))
		converged(t, p, user)
		must.Get(twinbox(t, p.A, "", "backup", "--encrypt-to", key.Recipient().String(), backups))(t)
	}
	refuses("add --encrypt-to", "backup", backups)
	taken := must.Get(filepath.Glob(backups + "/2*"))(t)
	shared := must.Get(filepath.Glob(taken[0] + "/bodies/*.seg.age"))(t)[0]
	if !os.SameFile(must.Get(os.Stat(shared))(t), must.Get(os.Stat(strings.Replace(shared, taken[0], taken[1], 1)))(t)) {
		t.Errorf("%s was copied twice", shared)
	}
	must.Succeed(t, filepath.WalkDir(taken[1], func(path string, e fs.DirEntry, err error) error {
		if err != nil || e.IsDir() {
			return err
		}
		content := must.Get(os.ReadFile(path))(t)
		if bytes.Contains(content, []byte(user)) {
			t.Errorf("%s names the account", path)
		}
		if e.Name() != "manifest.json" {
			must.Get(io.ReadAll(must.Get(age.Decrypt(bytes.NewReader(content), key))(t)))(t)
		}
		return nil
	}))
	says(t, must.Get(twinbox(t, p.A, "", "backup", "--check", backups))(t), "as they were written")
	says(t, must.Get(twinbox(t, p.A, "", "backup", "--check", "--identity", keyFile, backups))(t), "is sound")

	if tables := must.Get(filepath.Glob(taken[1] + "/meta/*.sst.age"))(t); len(tables) == 0 {
		t.Error("the backup has no table")
	}

	c := login(t, p.B, user)
	for _, line := range []string{"SELECT INBOX", `STORE 1 +FLAGS (\Deleted)`, "EXPUNGE"} {
		c.do("%s", line)
	}
	refuses("is encrypted to age1", "restore", "account", backups, user)
	refuses("is encrypted to age1", "restore", "account", "--identity", otherFile, backups, user)
	awaitSafe(t, p) // a restore is refused until the restarted side has caught up
	says(t, must.Get(twinbox(t, p.A, "", "restore", "account", "--identity", keyFile, backups, user))(t), "1 message restored")
	converged(t, p, user)

	must.Succeed(t, p.A.Stop())
	must.Succeed(t, os.RemoveAll(p.A.Data))
	refuses("is encrypted to age1", "restore", "server", backups)
	refuses("is encrypted to age1", "restore", "server", "--identity", otherFile, backups)
	must.Get(twinbox(t, p.A, "", "restore", "server", "--identity", keyFile, backups))(t)
	must.Succeed(t, p.A.Start())
	must.Succeed(t, p.A.WaitReady(t.Context()))
	converged(t, p, user)
	says(t, p.A.Log(), "msg=audit action=restore-server backup="+taken[1])

	// A keeper who is new must be able to read all of the next one.
	must.Get(twinbox(t, p.B, "", "backup", "--encrypt-to", key.Recipient().String(), backups+"/b"))(t)
	must.Get(twinbox(t, p.B, "", "backup", "--encrypt-to", other.Recipient().String(), backups+"/b"))(t)
	says(t, must.Get(twinbox(t, p.B, "", "backup", "--check", "--identity", otherFile, backups+"/b"))(t), "is sound")

	damaged := must.Get(os.ReadFile(shared))(t)
	damaged[len(damaged)-20] ^= 1
	must.Succeed(t, os.WriteFile(shared, damaged, 0))
	refuses("is damaged", "backup", "--check", backups)
	refuses("is damaged", "backup", "--check", "--identity", keyFile, backups)
}
