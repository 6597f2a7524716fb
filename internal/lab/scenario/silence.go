package scenario

import (
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
)

type silence struct {
	Length time.Duration `default:"3s" help:"Of each fault. A side goes alone after 2 s."`
}

func (c *silence) needs() needs { return needs{accounts: 6, volumes: true} }

// play leaves the judging to the history checker, which knows who was healthy when, and
// allows a message one new UID for each break, and none for a freeze.
func (c *silence) play(s *stage) func(*judge) {
	hold := func(cause func(history.Side) repair, side history.Side) func() {
		return func() {
			end := cause(side)
			s.sleep(c.Length)
			end()
		}
	}
	silent := hold(func(history.Side) repair { return s.silence() }, "")
	// flap has links that die young, and older ones, for well over a lease in all.
	flap := func(cause func() repair, up time.Duration) func() {
		return func() {
			for range 6 {
				heal := cause()
				s.sleep(c.Length / 8)
				heal()
				s.sleep(up)
			}
		}
	}
	rounds := [][]func(){
		{hold(s.freeze, b)},
		{hold(s.freeze, a)},
		{silent},
		{hold(s.mute, a)},
		{flap(s.cut, 200*time.Millisecond)},
		{flap(s.cut, 700*time.Millisecond)},
		{hold(s.hang, b)},
		{silent, hold(s.freeze, b)},
		{hold(s.freeze, b), hold(s.mute, b)},
		{hold(s.hang, a), silent},
	}
	load := s.StartLoad(s.ctx, s.Accounts, chaos.Traffic{Seed: s.Seed, Pace: 100 * time.Millisecond})
	for _, round := range rounds {
		s.awaitSafe()
		for _, fault := range round {
			fault()
			s.sleep(300 * time.Millisecond) // so that the next hits the recovery
		}
		s.try(s.AwaitLink(s.ctx))
	}
	s.caches = load.Stop()

	return func(j *judge) {
		j.figure("faults", j.report.Faults)
		j.atMost("longest_wait_ms", int(j.report.LongestWait.Milliseconds()), int(history.WaitLimit.Milliseconds()))
		j.figure("renumbered", j.report.Renumbered)
		j.atMost("renumbered_without_cause", j.report.Findings[history.Renumbering].Broken, 0)
	}
}
