package offsite_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// untilNow returns a function that removes the points of a side that are yet to be written.
func (s *site) untilNow(side string) (dropTheRest func()) {
	kept, _ := s.objects("points/" + side + "-*")
	return func() {
		all, _ := s.objects("points/" + side + "-*")
		for _, path := range all {
			if !slices.Contains(kept, path) {
				must.Succeed(s.t, os.Remove(path))
			}
		}
	}
}

// Bug BK1.
func TestTheOlderSidesCopyRevivesNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	want := s.deliver(s.B, 1, 100)
	s.imap(s.A, 0, "APPEND INBOX {18+}\r\nSubject: draft\r\n\r\n")
	f := s.follow()
	s.awaitLink()
	s.awaitCopy(s.A, s.B)
	dropTheRest := s.untilNow("b")
	s.emptyInbox(s.A, 0)
	must.Succeed(t, errors.Join(s.B.Stop(), s.B.Start())) // so that the sides agree, and forget the deletion
	s.awaitLink()
	s.awaitCopy(s.A)
	f.kill()
	dropTheRest()

	s.burnDown("")
	s.restoreBoth()
	s.expectInbox(0, nil)
	s.expectInbox(1, want)
}

func TestTheOlderSidesCopyIsUsedIfItHasMailOfItsOwn(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.awaitLink()
	s.Wire.Cut()
	want := s.deliver(s.B, 1, 100)
	f := s.follow()
	s.awaitCopy(s.B)
	s.B.Kill()
	s.awaitCopy(s.A)
	f.kill()

	s.burnDown("")
	s.restoreBoth()
	s.expectInbox(1, want)
}

// Bug BK13.
func TestAnAccountGetsTheMailThatALinkedSideHadNotPassedOn(t *testing.T) {
	t.Parallel()
	s := newSite(t, "[peer]\nlease = \"30s\"")
	f := s.follow()
	s.awaitLink()
	s.Wire.Silence()
	s.deliver(s.B, 0, 100)
	s.awaitCopy(s.B)
	dropTheRest := s.untilNow("b")
	s.awaitCopy(s.A)
	f.kill()
	dropTheRest()
	s.B.Kill()
	s.Wire.Cut()
	says(t, s.read(s.A, "restore", "account", "--alone", "--dry-run", s.target, pair.User(0)), "1 message would be restored")
}

// Bug K76.
func TestASideIsNotRestoredToATimeThatItsPeerHasAbandoned(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.deliver(s.A, 0, 100)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	before := time.Now().Format(time.RFC3339Nano)
	s.emptyInbox(s.B, 0)
	s.awaitCopy(s.A, s.B)
	after := time.Now().Format(time.RFC3339Nano)
	f.kill()

	s.burnDown("")
	s.read(s.A, "restore", "server", "--at", before, s.target)
	must.Succeed(t, s.A.Start())
	must.Eventually(t, func() error {
		_, err := s.run(s.A, "resume", "--yes")
		return err
	})
	must.Succeed(t, s.B.Configure(fmt.Sprintf("admin.peer = %q", s.A.Admin)))
	s.refuses("could delete its mail again", s.B, "restore", "server", s.target) // by the peer's word
	f = s.follow()
	s.awaitCopy(s.A)
	f.kill()
	s.A.Kill()
	s.refuses("could delete its mail again", s.B, "restore", "server", "--at", after, s.target) // by the target's

	s.burnDown("")
	s.restoreBoth("--at", after, "--both-sides")
	s.expectInbox(0, nil)
}
