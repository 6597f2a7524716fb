package healing_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
)

var (
	storms     = flag.Int("storms", 2, "how many storms -long plays")
	firstStorm = flag.Uint64("first-storm", 1, "the first one's seed, which fixes its faults but not their timing")
)

// A storm is faults that overlap, at moments of chance. It may destroy one host first, while the pair is safe. All else is undone at the end.
func TestHealingInAStorm(t *testing.T) {
	needsLong(t)
	t.Parallel()
	for seed := *firstStorm; seed < *firstStorm+uint64(*storms); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := storm{story: begin(t, 8), dice: rand.New(rand.NewPCG(seed, 0))}
			s.play()
		})
	}
}

type storm struct {
	*story
	dice      *rand.Rand
	destroyed *hosts.Host
	crashed   []*hosts.Host
}

func (s *storm) play() {
	s.awaitStandIn()
	s.load(s.at(0))
	s.load(s.at(1))
	if s.dice.IntN(2) == 0 {
		s.destroyed = s.hostOf(s.dice.IntN(2))
		s.t.Log("destroy", s.destroyed.Name)
		must.Succeed(s.t, s.destroyed.Destroy())
	}
	for range 10 {
		time.Sleep(time.Duration(s.dice.Int64N(int64(3 * grace / 2))))
		s.strike()
	}
	s.calm()
	for _, h := range s.Hosts {
		if h != s.destroyed {
			s.awaitPulse(h, healing.Alive)
			s.do("host", "resume", h.Name)
		}
	}
	// A person is needed only for a third seating in a day.
	s.await(func(f healing.Fleet) error {
		if s.destroyed == nil {
			return nil
		}
		if slices.ContainsFunc(f.Plan(time.Now()).Pages, func(p healing.Page) bool { return p.Cause == healing.Relapsing }) {
			s.t.Log("host lost", s.destroyed.Name)
			s.do("host", "lost", "--yes", s.destroyed.Name)
			return nil
		}
		return hosts.AllSafe(s.destroyed.Name)(f)
	})
	s.endWithin(smallGap)
}

func (s *storm) calm() {
	s.Net.Heal()
	for _, h := range s.crashed {
		must.Succeed(s.t, h.StartAgent())
	}
	s.crashed = nil
}

// strike picks among the hosts that have a part in the pair.
func (s *storm) strike() {
	order := s.pair().Order
	parts := []string{order.Hosts[0], order.Hosts[1], order.Hosts[0], order.Hosts[1], order.Seed.Host, order.StandIn, s.a.Name, s.b.Name}
	h, fault := s.Host(parts[s.dice.IntN(len(parts))]), s.dice.IntN(10)
	if h == nil || h == s.destroyed || slices.Contains(s.crashed, h) {
		fault = 9
	}
	say := func(what ...any) { s.t.Log(time.Now().UTC().Format("15:04:05.0"), what, order.Hosts, order.Seed.Host) }
	switch fault {
	case 0, 1:
		say("crash", h.Name)
		h.Crash()
		s.crashed = append(s.crashed, h)
	case 2, 3:
		say("cut off", h.Name)
		h.CutOff()
	case 4:
		say("part the sides")
		s.Net.Cut([]string{s.Host(order.Hosts[0]).Address}, []string{s.Host(order.Hosts[1]).Address})
	case 5:
		_, err := s.Run(s.limited(), "", "host", "drain", "--no-wait", h.Name)
		say("drain", h.Name, err == nil)
	case 6:
		say("restart the directory and the healer")
		s.KillHealer()
		s.StopDirectory()
		must.Succeed(s.t, s.StartDirectory())
		must.Succeed(s.t, s.StartHealer())
	default:
		say("calm")
		s.calm()
	}
}
