package moves_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/lab/watch"
)

func TestBugT11ABetterDiskDoublesNoMailThatWasRestoredMeanwhile(t *testing.T) {
	s := newScene(t)
	p, later := s.fleet.Pairs[0], t.TempDir()
	loseBothDisks := s.backUp(0)
	s.deliver(a)
	s.run("backup", "--config", p.A.ConfigFile, later)
	loseBothDisks()
	s.must(errors.Join(p.Start(s.ctx), watch.AwaitSafe(s.ctx, p.A.Admin), watch.AwaitSafe(s.ctx, p.B.Admin)))
	s.run("restore", "account", "--config", p.A.ConfigFile, later, s.account)

	s.must(errors.Join(watch.AwaitSafe(s.ctx, p.A.Admin), p.A.Stop(), p.A.Wipe()))
	s.run("restore", "server", "--config", p.A.ConfigFile, later)
	s.must(errors.Join(p.A.Start(), p.A.WaitReady(s.ctx), watch.AwaitSafe(s.ctx, p.A.Admin)))
	if found, err := readInbox(s, p.A); err != nil || found.Messages != 1 {
		t.Errorf("INBOX has %d messages (%v)", found.Messages, err)
	}
}
