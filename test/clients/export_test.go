package clients

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug S13. Dovecot's listescape plugin escapes a "~" that begins a level of a folder's name, and the export does not.
// After going back to Dovecot such a folder can't be opened, and the command has said nothing of it.
func TestDovecotReadsAnExportedFolderWhoseNameBeginsWithATilde(t *testing.T) {
	t.Parallel()
	p := operated(t, stayLinked)
	reader := dovecot(t, "mail_location = maildir:~/Maildir\nmail_plugins = listescape\n")
	names := []string{"Work/a~b", "Work/~old"} // the first is the control
	s := login(t, p.A, user)
	for _, name := range names {
		s.do("CREATE %s", client.Quote(name))
		s.append(name, "", "kept")
	}
	home := homeOf(t, reader)
	must.Succeed(t, os.RemoveAll(home+"/Maildir"))
	must.Get(twinbox(t, p.A, "", "export", user, home+"/Maildir"))(t)
	run(t, home, "chown", "-R", "--reference", home, "Maildir")
	for _, name := range names {
		if got, err := look(login(t, reader, user).IMAP, name); err != nil || len(got.Mail) != 1 {
			t.Errorf("Dovecot shows %d messages in %s (%v)", len(got.Mail), name, err)
		}
	}
}

// Bug S5. A folder that is deleted while its side is alone keeps its entries until the sides next agree, and merge.Pack packs them.
// `twinbox export` makes no files for that folder but is sent its bodies, so it writes other messages' files with the wrong
// bytes and then fails; once those bodies are collected it writes nothing. `restore account` from a backup of that time
// brings back the mail that had been deleted before the backup, or else fails at that folder every time, and skips all after it.

// Folders are packed in the order of their ids, in which Play comes before Taxes and Old.
var keptFolders = []string{"Work", "Taxes", "Old"}

// deleteFolderAlone returns a pair whose side b is down, and whose user has since deleted a folder with mail in it.
func deleteFolderAlone(t *testing.T, config string) (*pair.Pair, session) {
	p := operated(t, config)
	s := login(t, p.A, user)
	for _, name := range append([]string{"Play"}, keptFolders...) {
		s.do("CREATE %s", name)
		s.append(name, `\Seen`, "in "+name)
	}
	awaitSafe(t, p)
	must.Succeed(t, p.B.Stop())
	s.do("DELETE Play")
	return p, s
}

// Bug S5.
func TestAnExportWorksAfterAFolderWasDeletedApart(t *testing.T) {
	t.Parallel()
	p, _ := deleteFolderAlone(t, "")
	dir := t.TempDir() + "/mail"
	if out, err := twinbox(t, p.A, "", "export", "--apart", user, dir); err != nil {
		t.Errorf("the export fails: %s", out)
	}
	for _, name := range keptFolders {
		var subjects []string
		for _, path := range must.Get(filepath.Glob(dir + "/." + name + "/cur/*"))(t) {
			subjects = append(subjects, subjectOf(must.Get(os.ReadFile(path))(t)))
		}
		if got := strings.Join(subjects, ", "); got != "in "+name {
			t.Errorf("the export's folder %s holds %q", name, got)
		}
	}
}

// Bug S5.
func TestARestoreWorksAfterAFolderWasDeletedApart(t *testing.T) {
	t.Parallel()
	for name, config := range map[string]string{"backed up at once": "", "backed up after collection": "keep_deleted = 0"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, s := deleteFolderAlone(t, config)
			if name == "backed up after collection" {
				must.Await(t, "collection", func() bool {
					for _, path := range must.Get(filepath.Glob(p.A.Data + "/bodies/*.seg"))(t) {
						if data, _ := os.ReadFile(path); strings.Contains(string(data), "About in Play") {
							return false
						}
					}
					return true
				})
			}
			backups := t.TempDir()
			must.Get(twinbox(t, p.A, "", "backup", backups))(t)
			must.Succeed(t, p.B.Start())
			awaitSafe(t, p)
			for _, name := range keptFolders { // the mistake
				s.do("DELETE %s", name)
			}

			if out, err := twinbox(t, p.A, "", "restore", "account", backups, user); err != nil {
				t.Errorf("the restore fails: %s", out)
			}
			after := converged(t, p, user)
			for _, name := range keptFolders {
				if len(after[name].Mail) != 1 {
					t.Errorf("%s was not restored", name)
				}
			}
			if len(after["Play"].Mail) > 0 {
				t.Errorf("%q is back, though it was deleted before the backup was taken", after["Play"].contents())
			}
		})
	}
}

// Bug S7. `twinbox export` syncs nothing. With --all it renames each account's folder into place, and a later run takes any folder that
// it finds there for whole. A file system writes names within seconds, and the files' bytes up to half a minute later. So after
// a loss of power the last accounts' messages are empty files, and running the command again, as the runbook says, exits with 0.
func TestAnExportThatIsRunAgainAfterAPowerCutIsWhole(t *testing.T) {
	t.Parallel()
	target := pairtest.New(t, pair.Options{}).A // only for its disk
	if err := target.MountVolume(); err != nil {
		t.Skip(err)
	}
	p, dir := operated(t, stayLinked), target.Volume.Path+"/vmail"
	deliver(t, p.A, "1", "2", "3")
	awaitSafe(t, p)

	must.Get(twinbox(t, p.A, "", "export", "--all", dir))(t)
	must.Succeed(t, disk.SyncDir(vfs.Default, dir)) // as the journal's next commit would, within 5 s
	must.Succeed(t, target.Volume.CutPower())
	out := must.Get(twinbox(t, p.A, "", "export", "--all", dir))(t)

	var subjects []string
	for _, path := range must.Get(filepath.Glob(dir + "/" + user + "/cur/*"))(t) {
		if data := must.Get(os.ReadFile(path))(t); len(data) > 0 {
			subjects = append(subjects, subjectOf(data))
		}
	}
	if len(subjects) != 3 {
		t.Errorf("of 3 messages the export holds %q, though the second run has exited with 0:\n%s", subjects, out)
	}
}

// Bug S7.
func TestAnExportOfOneAccountOutlastsAPowerCut(t *testing.T) {
	t.Parallel()
	target := pairtest.New(t, pair.Options{}).A
	if err := target.MountVolume(); err != nil {
		t.Skip(err)
	}
	p, dir := operated(t, stayLinked), target.Volume.Path+"/out/ann"
	deliver(t, p.A, "1")
	must.Get(twinbox(t, p.A, "", "export", user, dir))(t)
	must.Succeed(t, target.Volume.CutPower())
	if files := must.Get(filepath.Glob(dir + "/cur/*"))(t); len(files) != 1 || len(must.Get(os.ReadFile(files[0]))(t)) == 0 {
		t.Errorf("the export has %q, or that is empty", files)
	}
}

// Bug S7.
func TestAnEmptyFolderDoesNotPassForAnExport(t *testing.T) {
	t.Parallel()
	p, dir := operated(t, stayLinked), t.TempDir()
	deliver(t, p.A, "1")
	awaitSafe(t, p)
	must.Succeed(t, os.Mkdir(dir+"/"+user, 0o700))
	must.Get(twinbox(t, p.A, "", "export", "--all", dir))(t)
	if files := must.Get(filepath.Glob(dir + "/" + user + "/cur/*"))(t); len(files) != 1 {
		t.Errorf("the export has %q", files)
	}
}

// Bug S8. While the peer is away, one message whose body this side lacks makes `twinbox export` fail for the whole account, and write
// nothing. That message still has its UID, as only a client's FETCH takes it away, so the export tries to hold its body and
// gives up. With the peer gone for good, `export --all --apart` leaves out the account's other mail however often it is run.
func TestOneUnreadableMessageDoesNotStopAnExport(t *testing.T) {
	t.Parallel()
	p := operated(t, "")
	deliver(t, p.A, "damaged")
	awaitSafe(t, p)
	must.Succeed(t, p.B.Stop())
	spoil(t, p.A, "damaged", remove)
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	deliver(t, p.A, "sound")

	dir := t.TempDir() + "/mail"
	out := fails(t, p.A, "export", user, dir)
	var subjects []string
	for _, path := range must.Get(filepath.Glob(dir + "/cur/*"))(t) {
		subjects = append(subjects, subjectOf(must.Get(os.ReadFile(path))(t)))
	}
	if len(subjects) != 1 || subjects[0] != "sound" {
		t.Errorf("the export holds %q, and not the message that can be read: %s", subjects, out)
	}
}

// Bug S8.
func TestAnIncompleteAccountIsNamedByEveryRunUntilItIsWhole(t *testing.T) {
	t.Parallel()
	p := operated(t, "")
	deliver(t, p.A, "damaged")
	awaitSafe(t, p)
	must.Succeed(t, p.B.Stop())
	spoil(t, p.A, "damaged", rot)
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	deliver(t, p.A, "sound")

	dir, used := t.TempDir(), t.TempDir()
	files := func(root string) int { return len(must.Get(filepath.Glob(root + "/" + user + "/cur/*"))(t)) }
	for _, root := range []string{dir, dir, used} {
		if says(t, fails(t, p.A, "export", "--all", "--apart", root), user+": FAILED", "lacks 1 message"); files(root) != 1 {
			t.Fatalf("the export has %d messages", files(root))
		}
	}
	write(t, used+"/"+user+"/new", "delivered-by-dovecot", "mail")

	must.Succeed(t, p.B.Start())
	awaitSafe(t, p)
	must.Eventually(t, func() error { _, err := twinbox(t, p.A, "", "export", "--all", dir); return err })
	if files(dir) != 2 {
		t.Errorf("the export has exited with 0, and has %d of 2 messages", files(dir))
	}
	says(t, fails(t, p.A, "export", "--all", used), "has been used since")
	must.Get(os.Stat(used + "/" + user + "/new/delivered-by-dovecot"))(t)
}

// Bug S8.
func TestTheOtherSidesExportReplacesNoneThatHasMoreMail(t *testing.T) {
	t.Parallel()
	p, dir := operated(t, ""), t.TempDir()
	deliver(t, p.A, "damaged")
	awaitSafe(t, p)
	must.Succeed(t, p.B.Stop())
	spoil(t, p.A, "damaged", rot)
	must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
	deliver(t, p.A, "only on a")
	says(t, fails(t, p.A, "export", "--all", "--apart", dir), "lacks 1 message")

	p.A.Kill()
	must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
	says(t, fails(t, p.B, "export", "--all", "--apart", dir), user+": FAILED", "has 1 message that")
	files := must.Get(filepath.Glob(dir + "/" + user + "/cur/*"))(t)
	if len(files) != 1 || subjectOf(must.Get(os.ReadFile(files[0]))(t)) != "only on a" {
		t.Errorf("the export has %q", files)
	}
}
