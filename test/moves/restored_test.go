package moves_test

import (
	"errors"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

// restore puts the account's record back to a move from the first pair to the second, and waits until that has ended or says why it can't.
func (s *scene) restore(owner int, phase directory.Phase) {
	s.t.Helper()
	_, err := s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair = fleet.PairName(owner)
		record.Move = &directory.Move{From: fleet.PairName(0), To: fleet.PairName(1), Phase: phase, Step: "long past"}
		return nil
	})
	s.must(err)
	s.eventually("the move's end, or its refusal", func() bool {
		record, err := s.directory.Account(s.ctx, s.account)
		return err == nil && (record.Move == nil || strings.Contains(record.Move.Trouble, "grow.md"))
	})
}

func (s *scene) command(i int, lines ...string) error {
	imap, err := client.DialIMAP(s.fleet.Pairs[i].A.IMAP, patience)
	if err != nil {
		return err
	}
	defer imap.Close()
	for err = imap.Login(s.account, pair.Password); err == nil && len(lines) > 0; lines = lines[1:] {
		_, err = imap.Do("%s", lines[0])
	}
	return err
}

// abandon moves the account to a pair, and gives up the removal of the other's copy.
func (s *scene) abandon(want int) {
	s.t.Helper()
	for {
		heal, to := s.catch(directory.Freeing, func(from, _ int) chaos.Repair { return s.lab(from).Cut() })
		if to == want {
			s.must(errors.Join(move.Cancel(s.ctx, s.directory, s.account), move.Cancel(s.ctx, s.directory, s.account)))
			s.arrives(s.account, to)
		}
		s.must(errors.Join(heal(), watch.AwaitSafe(s.ctx, s.fleet.Pairs[1-to].A.Admin)))
		if s.arrives(s.account, to); strings.Contains(s.holds(1-to), "Wrote") {
			return
		}
	}
}

// A user who fetches and deletes all mail still has folders, scripts and UIDs.
func TestBugF12ARestoredDirectoryDropsNoAccountThatHasNoMessages(t *testing.T) {
	s := newScene(t)
	s.must(s.command(0, "CREATE Receipts", "SELECT Probe", `STORE 1:* +FLAGS (\Deleted)`, "CLOSE"))
	s.arrives(s.account, s.start(s.account))
	s.restore(0, directory.Preparing)
	s.run("account", "move", "--assume", s.account, fleet.PairName(1))
	s.arrives(s.account, 1)
	if err := s.command(1, "EXAMINE Receipts"); err != nil {
		t.Errorf("the account has been dropped: %v", err)
	}
}

func TestBugF12ARestoredDirectoryDropsNoAccountThatHasComeBackSince(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	s.abandon(0)
	s.deliver(a)
	before := s.holds(0)
	s.restore(1, directory.Freeing)
	count := func(said string) string { return strings.Join(strings.Fields(said + " - -")[:2], " ") }
	if after := s.holds(0); count(after) != count(before) {
		t.Errorf("the pair that has the latest mail said %q, and now says %q", before, after)
	}
}

// The old pair has yet to drop its copy, and the restored directory names it as the owner.
func TestBugF12ARestoredDirectoryHasNoOutdatedCopyServed(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	s := newScene(t)
	s.abandon(1)
	s.deliver(a)
	s.restore(0, directory.Copying)
	if s.command(0, "EXAMINE INBOX") == nil {
		t.Error("the old pair shows an INBOX that lacks the latest mail, and will give its UID to other mail")
	}
}

func TestBugL7AnErasureReachesTheCopyThatASecondCancelLeft(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	s.abandon(1)
	s.run("account", "remove", s.account)
	s.run("account", "restore", s.account)
	s.run("account", "remove", s.account)
	if listed := s.run("account", "list", "--removed"); strings.Count(listed, "\n") != 1 {
		t.Errorf("the removed accounts are %q", listed)
	}
	said := s.run("account", "erase", s.account)
	if left := s.holds(0); strings.Contains(left, "Wrote") {
		t.Errorf("`account erase` says %q, and an export from the old pair %q", said, left)
	}
}
