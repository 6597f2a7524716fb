package moves_test

import (
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// servesOutdated delivers to the first pair, and puts the record back to an earlier stay on the second. It reports whether that then serves its copy.
func (s *scene) servesOutdated() bool {
	s.deliver(a)
	must.Get(s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair, record.Move, record.Quota = fleet.PairName(1), nil, 123456789
		return nil
	}))(s.t)
	s.eventually("the record in the server's copy", func() bool {
		share, _ := os.ReadFile(s.fleet.Pairs[1].A.Witness + ".share") // it may have none yet
		return strings.Contains(string(share), "123456789")
	})
	return s.command(1, "EXAMINE INBOX") == nil
}

func TestBugT10ARestoredDirectoryHasNoUnfinishedCopyServed(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	// The move waits, once it has copied the account, for a partner that gets nowhere.
	s.must(s.command(0, "SETACL INBOX "+pair.User(1)+" lr"))
	must.Get(s.directory.Update(s.ctx, pair.User(1), func(record *directory.Account) error {
		record.Move = &directory.Move{From: record.Pair, To: fleet.PairName(1), Phase: "stuck", Step: "for good"}
		return nil
	}))(t)
	s.start(s.account)
	s.eventually("the copy", func() bool {
		record, _ := s.shares[0].Account(s.account)
		return record.Move != nil && record.Move.Ready
	})
	if s.servesOutdated() {
		t.Error("the pair shows an INBOX that lacks the latest mail, and will give its UID to other mail")
	}
}

// The new pair is not reached again after the freeze, so its copy is as it would be had the owner changed.
func TestBugT10ARestoredDirectoryHasNoCopyOfAFailedFreezeServed(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	s := newScene(t)
	s.abandon(1)
	s.must(s.fleet.Pairs[0].Stop())
	s.refreeze()
	s.run("account", "move", "--assume", s.account, fleet.PairName(0))
	s.must(s.fleet.Pairs[0].Start(s.ctx))
	s.arrives(s.account, 0)
	if s.servesOutdated() {
		t.Error("the pair shows an INBOX that lacks the latest mail, and will give its UID to other mail")
	}
}
