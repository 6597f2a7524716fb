package healing_test

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// playSteps destroys b, and calls strike after each step of its replacement, with the new host.
func playSteps(s *story, strike func(successor *hosts.Host)) {
	s.fill(slowSeed / 2)
	s.Net.Set(slow)
	must.Succeed(s.t, s.b.Destroy())
	moved := func(sides hosts.Sides) bool { return sides.Order.Hosts[1] != s.b.Name }
	for _, step := range []struct {
		what string
		done func(hosts.Sides) bool
	}{
		{"a seed is ordered", func(sides hosts.Sides) bool { return sides.Order.Seed.Host != "" || moved(sides) }},
		{"it has some mail", func(sides hosts.Sides) bool { return sides.Seed.Bytes > 0 || moved(sides) }},
		{"it is whole", func(sides hosts.Sides) bool { return sides.Seed.State == healing.Seeded || moved(sides) }},
		{"the seat is kept for it", moved},
		{"it is seated", func(sides hosts.Sides) bool { return moved(sides) && sides.Seated[1] }},
		{"it is linked", func(sides hosts.Sides) bool { return moved(sides) && sides.Copies[1].Peer >= healing.Linked }},
	} {
		var successor *hosts.Host
		s.until(step.what, func(sides hosts.Sides) bool {
			if successor = s.Host(sides.Order.Seed.Host); successor == nil {
				successor = s.Host(sides.Order.Hosts[1])
			}
			return step.done(sides)
		})
		strike(successor)
	}
	s.await(hosts.AllSafe(s.b.Name))
	s.endWithin(smallGap)
}

func TestHealingSurvivesACrashAfterEachStep(t *testing.T) {
	needsLong(t)
	t.Parallel()
	restart := func(s *story, h *hosts.Host) {
		h.Crash()
		must.Succeed(s.t, h.StartAgent())
	}
	for who, strike := range map[string]func(*story, *hosts.Host){
		"the healer": func(s *story, _ *hosts.Host) {
			s.KillHealer()
			must.Succeed(s.t, s.StartHealer())
		},
		"the directory": func(s *story, _ *hosts.Host) {
			s.StopDirectory()
			must.Succeed(s.t, s.StartDirectory())
		},
		"the agent": func(s *story, successor *hosts.Host) {
			successor.KillAgent()
			must.Succeed(s.t, successor.StartAgent())
		},
		"the new host": restart,
		"the survivor": func(s *story, _ *hosts.Host) { restart(s, s.a) },
	} {
		t.Run(who, func(t *testing.T) {
			s := begin(t, 4)
			playSteps(s, func(successor *hosts.Host) { strike(s, successor) })
		})
	}
}

// The directory then names b, which is alive, and a, which is silent. b must not pass for the survivor.
func TestHealingAfterEtcdIsRestoredToBeforeASeating(t *testing.T) {
	needsLong(t)
	s := begin(t, 6)
	must.Succeed(t, s.SnapshotDirectory())
	s.load(s.at(1))
	s.b.CutOff()
	s.await(hosts.AllSafe(s.b.Name))
	c, onA := s.hostOf(1), s.load(s.at(0))
	s.Net.Cut([]string{s.a.Address, c.Address}, []string{s.Net.Services})
	must.Succeed(t, s.RestoreDirectory())
	s.Net.Join([]string{s.b.Address}, []string{s.Net.Services})
	s.until("the old order is back", func(sides hosts.Sides) bool { return sides.Order.Hosts[1] == s.b.Name })
	s.awaitPulse(s.b, healing.Alive)
	s.awaitPulse(s.a, healing.Silent)
	s.awaitMore(onA, onA, onA)
	if order := s.pair().Order; order.Hosts[0] != s.a.Name {
		t.Errorf("a was replaced on the word of a former machine: %+v", order)
	}
	s.Net.Heal()
	s.await(hosts.AllSafe(s.b.Name))
	s.end()
}

// b has changes of its own. By its return the pair is on two hosts that it never met, and has been asked to change its key.
func TestHealingLetsAFormerHostHandOverAfterAMoveAndARotation(t *testing.T) {
	needsLong(t)
	s := begin(t, 6)
	stranded := s.load(s.at(1))
	s.b.CutOff()
	s.await(hosts.AllSafe(s.b.Name))
	s.awaitMore(stranded)
	s.do("host", "drain", s.a.Name)
	rotation := s.Command(s.limited(), "fleet", "rotate-keys")
	must.Succeed(t, rotation.Start())
	t.Cleanup(func() { t.Log("the rotation ended with", rotation.Wait()) })
	s.awaitMore(stranded, s.routed, stranded, s.routed)
	s.Net.Heal()
	s.awaitPulse(s.b, healing.Alive)
	s.end()
}

// The pair can't go back to b, which has lost its seat. A person goes on from its successor, and b hands over to the new a.
// Bug HL1. What a had taken alone comes back from its stand-in.
func TestHealingPagesWhenTheSurvivorDiesInTheRebuild(t *testing.T) {
	needsLong(t)
	s := begin(t, 8)
	s.awaitStandIn()
	s.fill(slowSeed)
	s.Net.Set(slow)
	s.b.Crash()
	s.until("the successor is linked", func(sides hosts.Sides) bool {
		return sides.Order.Hosts[1] != s.b.Name && sides.Copies[1].Peer >= healing.Linked
	})
	must.Succeed(t, s.a.Destroy())
	s.Net.Set(fast)
	s.comeBack(s.b)
	s.awaitPage(healing.NoSurvivor)
	c := s.hostOf(1)
	onC := func(args ...string) error {
		_, err := c.Run(s.limited(), pairtest.Program(t), append(args, "--yes", "--config", filepath.Join(c.State, "sides", name, "twinbox.toml"))...)
		return err
	}
	must.Succeed(t, onC("resume"))
	s.await(hosts.AllSafe(s.a.Name, s.b.Name))
	// The new a may name b's stream meanwhile.
	keptByC := func() (machines []struct{ Machine string }, err error) {
		var status struct {
			Sides [2]struct {
				StandIn struct{ Kept []struct{ Machine string } } `json:"stand_in"`
			}
		}
		out, _ := s.Run(t.Context(), "", "status", "--pair", name, "--json") // it is critical
		err = json.Unmarshal([]byte(out), &status)
		return status.Sides[1].StandIn.Kept, err
	}
	var machine string
	must.Await(t, "status to name a's stream", func() bool {
		kept, _ := keptByC()
		status, _ := s.Run(t.Context(), "", "status", "--pair", name, "--json")
		if len(kept) > 0 {
			machine = kept[0].Machine
		}
		return machine != "" && strings.Contains(status, "twinbox admit --keep-changes "+machine)
	})
	must.Succeed(t, onC("admit", "--keep-changes", machine))
	must.Await(t, "the stream to be taken", func() bool {
		kept, err := keptByC()
		return err == nil && len(kept) == 0
	})
	// The stream is taken again within a lease of b's hand-over, and end would cut its stand-in off before that.
	s.rest()
	must.Eventually(t, func() error {
		v, err := s.book.Check(hosts.IMAPOf(s.pair()), true)
		return errors.Join(err, v.Err())
	})
	s.end()
}
