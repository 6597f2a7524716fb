package moves_test

import (
	"errors"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// The directory and the old pair are both from before the move, so nothing there knows of it.
func TestBugT7APairNamesAnAccountThatARestoredDirectoryHasTakenFromIt(t *testing.T) {
	s := newScene(t)
	p := s.fleet.Pairs[1]
	named := func(account string) int {
		status, _ := s.fleet.Run(s.ctx, "", "status", "--config", p.A.ConfigFile) // a warning makes it fail
		return strings.Count(status, account+": its mail is on this pair")
	}
	removed := pair.User(1)
	s.arrives(removed, s.start(removed))
	s.run("account", "remove", removed)

	loseBothDisks := s.backUp(0)
	s.deliver(a)
	s.arrives(s.account, s.start(s.account))
	loseBothDisks()
	s.must(errors.Join(p.B.Stop(), s.fleet.Pairs[0].Start(s.ctx)))
	s.run("account", "move", "--assume", s.account, fleet.PairName(0))
	s.must(errors.Join(p.A.Stop(), p.Start(s.ctx)))
	s.eventually("the warning of both sides, for that account alone", func() bool { return named(s.account) == 2 })

	s.run("account", "move", "--assume", s.account, fleet.PairName(1))
	s.eventually("the end of the warning", func() bool { return named(s.account)+named(removed) == 0 })
}
