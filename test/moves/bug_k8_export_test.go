package moves_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
)

func TestBugK8APairThatHasGivenAnAccountAwayExportsNoEmptyOne(t *testing.T) {
	s := newScene(t)
	old := s.fleet.Pairs[0].A
	s.deliver(a)
	s.arrives(s.account, s.start(s.account))
	_, err := s.directory.Update(s.ctx, s.account, func(record *directory.Account) error {
		record.Pair, record.Move = fleet.PairName(0), nil // as a snapshot from before the move says
		return nil
	})
	s.must(err)
	s.eventually("the old pair has heard of it", func() bool {
		_, err := s.fleet.Run(s.ctx, "", "quota", "--config", old.ConfigFile, s.account)
		return err == nil
	})
	for _, what := range []string{s.account, "--all"} {
		if out, err := s.fleet.Run(s.ctx, "", "export", "--config", old.ConfigFile, what, t.TempDir()); err == nil {
			t.Errorf("export %s exits with 0: %s", what, out)
		}
	}
}
