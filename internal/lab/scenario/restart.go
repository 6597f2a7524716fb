package scenario

import (
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
)

type restart struct {
	Faults []string      `enum:"kill,stop,power-cut,new-disk" default:"kill,stop,power-cut,new-disk" help:"Each is played on side b and then on a. Only power-cut needs root."`
	Outage time.Duration `default:"3s" help:"How long the side stays away."`
}

func (c *restart) needs() needs {
	return needs{accounts: 40, volumes: slices.Contains(c.Faults, "power-cut")}
}

func (c *restart) play(s *stage) func(*judge) {
	const rate = 30
	causes := map[string]func(history.Side) repair{"kill": s.kill, "stop": s.stop, "power-cut": s.cutPower, "new-disk": s.replaceDisk}
	var recoveries []history.Span
	for _, name := range c.Faults {
		for _, side := range []history.Side{b, a} {
			s.awaitSafe()
			start := causes[name](side)
			survivor := s.everyday(rate, side.Other())
			s.sleep(c.Outage)
			back := s.comeBack(start)
			returned := s.everyday(rate, side)
			s.relink(back)
			s.sleep(history.Lease)
			survivor.end()
			returned.end()
			s.awaitSafe()
			recoveries = append(recoveries, s.since(back))
			s.try(s.AwaitLink(s.ctx))
		}
	}

	return func(j *judge) {
		j.figure("faults", strings.Join(c.Faults, ","))
		j.noRenumbering(j.all)
		j.fresh(j.all)
		j.noLinkEnds(recoveries...)
		j.atMost("refused", j.all.begun(recoveries...).refused(), 0)
	}
}
