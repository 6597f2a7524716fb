// While the peer is away, one message whose body this side lacks makes `twinbox export` fail for the whole account, and write
// nothing. That message still has its UID, as only a client's FETCH takes it away, so the export tries to hold its body and
// gives up. With the peer gone for good, `export --all --apart` leaves out the account's other mail however often it is run.

package clients

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugS8OneUnreadableMessageDoesNotStopAnExport(t *testing.T) {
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

func TestBugS8AnIncompleteAccountIsNamedByEveryRunUntilItIsWhole(t *testing.T) {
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

func TestBugS8TheOtherSidesExportReplacesNoneThatHasMoreMail(t *testing.T) {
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
