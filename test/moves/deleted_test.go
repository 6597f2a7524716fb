package moves_test

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/watch"
)

func TestDeletedMailAndItsLegalHoldMoveWithTheAccount(t *testing.T) {
	s := newSceneWith(t, `disk_budget = "100MiB"`) // or it would give way on a machine whose own disk is over 75% full
	expect := func(want string, args ...string) {
		t.Helper()
		if out := s.run(append(args, "--config", s.fleet.Pairs[s.owner(s.account)].A.ConfigFile, s.account)...); !strings.Contains(out, want) {
			t.Errorf("%q: found no %q in %s", args, want, out)
		}
	}
	loseDisk := func(side history.Side) {
		lab := s.lab(s.owner(s.account))
		s.must(watch.AwaitSafe(s.ctx, lab.Pair.A.Admin))
		s.must(lab.LoseDisk(side, chaos.Disk{})())
		s.must(watch.AwaitSafe(s.ctx, lab.Pair.A.Admin))
	}
	s.deliver(a)
	s.deliver(b)
	// One side of the old pair is enough, and both sides of the new one get it.
	for _, side := range history.Sides() {
		expect("Expunged 2 messages", "mail", "expunge", "--folder", inbox, "--every-message")
		loseDisk(side)
		s.arrives(s.account, s.start(s.account))
		loseDisk(side)
		expect("Brought back 2 messages", "undelete", "--folder", inbox)
		if side == a {
			expect("is under a legal hold", "account", "set", "--legal-hold")
		}
	}
	expect("legal hold", "quota")
	expect("Brought back 0 messages", "undelete", "--folder", inbox)
	if n := len(s.look(a, inbox).Entries); n != 2 {
		t.Errorf("INBOX has %d messages", n)
	}
}
