package offsite_test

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

func (s *site) awaitSoundCopy() {
	s.t.Helper()
	must.Eventually(s.t, func() error {
		_, err := s.run(s.A, "backup", "--check", s.target)
		return err
	})
}

// Bug BK7.
func TestAMissingPointIsMended(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.A, 0, 1000)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	s.awaitCopy(s.A, s.B) // so that each base has a successor
	bases, _ := s.objects("points/*-base-*")
	for _, path := range bases {
		must.Succeed(t, os.Remove(path))
	}
	s.awaitSoundCopy()
	f.kill()
	s.burnDown("")
	s.restoreBoth()
	s.expectInbox(0, want)
}

// Bug BK10.
func TestTheCopyFollowsALinkToTheAccountFile(t *testing.T) {
	t.Parallel()
	s := &site{Pair: pairtest.New(t, pair.Options{Users: users}), t: t, target: filepath.Join(t.TempDir(), "copy")}
	link := filepath.Join(t.TempDir(), "passwd")
	must.Succeed(t, os.Symlink(s.Accounts, link))
	for _, side := range s.Servers() {
		must.Succeed(t, side.Configure(fmt.Sprintf("accounts = %q", link)))
	}
	pairtest.Link(t, s.Pair)
	f := s.follow()
	s.awaitCopy(s.A, s.B)

	must.Succeed(t, os.Remove(link))
	must.Await(t, "the check to miss the accounts", func() bool {
		out, err := s.run(s.A, "backup", "--check", s.target)
		return err != nil && strings.Contains(out, "the account file was missing")
	})
	line := []byte("newcomer@example.test:{PLAIN}secret\n")
	text := append(must.Get(os.ReadFile(s.Accounts))(t), line...)
	must.Succeed(t, errors.Join(os.WriteFile(link+".new", text, 0o600), os.Rename(link+".new", link)))
	s.awaitCopy(s.A, s.B)
	f.kill()
	s.burnDown("")
	s.read(s.A, "restore", "server", s.target)
	if got := must.Get(os.ReadFile(filepath.Join(s.A.Dir, "accounts")))(t); !bytes.Contains(got, line) {
		t.Errorf("the restored accounts lack the newest:\n%s", got)
	}
}

// Bug BK11.
func TestTheBaseAfterARestartRewritesAPackThatIsMostlyDead(t *testing.T) {
	t.Parallel()
	s := newSite(t, `keep_deleted = "0s"`)
	s.deliver(s.A, 0, 1000)
	s.deliver(s.A, 1, 400<<10, 400<<10)
	s.awaitLink() // so that all is in one pack, whichever side sends it
	s.follow()
	s.awaitCopy(s.A, s.B)
	before, _ := s.objects("packs/*")
	s.emptyInbox(s.A, 1)
	must.Await(t, "the live mail to be packed again", func() bool {
		must.Succeed(t, errors.Join(s.A.Stop(), s.A.Start()))
		s.awaitLink()
		s.awaitCopy(s.A)
		now, _ := s.objects("packs/*")
		return len(now) > len(before)
	})
}
