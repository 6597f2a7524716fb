package offsite_test

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
)

const appendDraft = "APPEND INBOX {18+}\r\nSubject: draft\r\n\r\n"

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

// Bug FB1.
func TestARestoredSideHasTheBodiesThatItsPeerHasOnlyHeardOf(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.imap(s.A, 0, appendDraft)
	s.follow()
	s.awaitLink()
	s.Wire.Cut()
	want := s.deliver(s.B, 1, 3<<20, 3<<20)
	s.awaitCopy(s.B)
	s.Wire.SetRate(64 << 10)
	s.Wire.Heal()
	must.Await(t, "the records to cross", func() bool {
		p, _ := statusOf(s.A)
		return p.Sides[0].Current && p.Sides[1].Current && p.CatchUp != nil
	})
	s.B.Kill()
	s.Wire.SetRate(0)
	s.emptyInbox(s.A, 0)
	s.awaitCopy(s.A)

	must.Succeed(t, s.B.Wipe())
	s.read(s.B, "restore", "server", s.target)
	must.Succeed(t, s.B.Start())
	s.awaitLink()
	s.expectInbox(1, want)
}

// Bug FB3.
func TestALockThatOnlyTheOlderCopyHasIsRestored(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	accounts := must.Get(os.ReadFile(s.Accounts))(t)
	s.burnDown("") // so that each side has its own file
	for _, side := range s.Servers() {
		must.Succeed(t, os.WriteFile(side.Dir+"/accounts", accounts, 0o600))
	}
	pairtest.Link(t, s.Pair)
	s.imap(s.A, 0, appendDraft)
	f := s.follow()
	s.awaitLink()
	s.Wire.Cut()
	out, _ := s.run(s.B, "account", "lock", pair.User(1)) // it can't tell the peer
	s.awaitCopy(s.B)
	s.B.Kill()
	s.emptyInbox(s.A, 0)
	s.awaitCopy(s.A)
	f.kill()

	s.burnDown("")
	s.restoreBoth()
	s.expectInbox(0, nil)
	must.Eventually(t, func() error {
		if _, err := imap(s.A, 1); err == nil {
			return fmt.Errorf("the user logs in after %q", out)
		}
		return nil
	})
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

// Bug OY2.
func TestALostSidesCopyRevivesNothingThatItsPeerHasDeleted(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.follow()
	s.awaitLink()
	s.deliver(s.A, 0, 100)
	must.Succeed(t, watch.AwaitSafe(t.Context(), s.A.Admin))
	pairtest.Part(t, s.Pair)
	s.deliver(s.B, 0, 200)
	s.awaitCopy(s.B)
	s.B.Kill()
	s.emptyInbox(s.A, 0)
	s.awaitCopy(s.A)
	says(t, s.read(s.A, "restore", "account", "--alone", "--dry-run", s.target, pair.User(0)), "1 message would be restored")
}

// Bug OY6.
func TestAnAccountGetsNoMailFromACopyThatARestoreHasAbandoned(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.deliver(s.A, 0, 100)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	before := time.Now().Format(time.RFC3339Nano)
	s.deliver(s.B, 0, 200)
	s.awaitCopy(s.A, s.B)
	f.kill()

	s.burnDown("")
	s.read(s.A, "restore", "server", "--at", before, s.target)
	must.Succeed(t, s.A.Start())
	must.Eventually(t, func() error {
		_, err := s.run(s.A, "resume", "--yes")
		return err
	})
	s.follow()
	s.awaitCopy(s.A)
	out := s.read(s.A, "restore", "account", "--alone", s.target, pair.User(0))
	says(t, out, "0 messages restored")
	says(t, out, "give an --at")
}

// Bug OY10.
func TestARestoreNamesTheHeldMailThatOnlyALostSidesCopyHas(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.follow()
	s.awaitLink()
	s.deliver(s.A, 0, 100)
	s.do(s.A, "account", "set", pair.User(0), "--legal-hold")
	must.Succeed(t, watch.AwaitSafe(t.Context(), s.A.Admin))
	pairtest.Part(t, s.Pair)
	s.deliver(s.B, 0, 200)
	s.emptyInbox(s.B, 0)
	s.awaitCopy(s.B)
	s.B.Kill()
	s.deliver(s.A, 0, 300)
	s.awaitCopy(s.A)
	s.refuses("1 deleted message under its legal hold", s.A, "restore", "account", "--alone", s.target, pair.User(0))
}

// Bug BU6.
func TestALostSidesCopyIsReadUnderItsOwnKeys(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	s.encrypt()
	first := s.reading
	s.deliver(s.A, 0, 1000)
	f := s.follow()
	pairtest.Part(t, s.Pair)
	s.deliver(s.B, 0, 1000)
	s.awaitCopy(s.A, s.B)
	s.B.Kill()
	f.kill()

	s.encrypt()
	s.follow()
	s.awaitCopy(s.A)
	s.refuses("side b's last copy", s.A, "restore", "account", "--alone", s.target, pair.User(0), "--identity", s.reading[1])
	both := s.file(string(must.Get(os.ReadFile(first[1]))(t)) + "\n" + string(must.Get(os.ReadFile(s.reading[1]))(t)))
	says(t, s.do(s.A, "restore", "account", "--alone", s.target, pair.User(0), "--identity", both), "1 message restored")
}
