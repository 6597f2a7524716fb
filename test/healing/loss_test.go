package healing_test

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/audit"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestHealingADestroyedHost(t *testing.T) {
	s := begin(t, 4)
	must.Succeed(t, s.b.Destroy())
	s.await(hosts.AllSafe(s.b.Name))
	s.endWithin(smallGap)
}

// b serves its clients through it all. When the pair is safe without it, its disk still has the only copy of what they did.
func TestHealingAHostThatServesOnAndReturns(t *testing.T) {
	s := begin(t, 4)
	stranded := s.load(s.at(1))
	s.b.CutOff()
	s.await(hosts.AllSafe(s.b.Name))
	s.awaitMore(stranded, s.routed)
	s.Net.Heal()
	s.awaitPulse(s.b, healing.Alive)
	s.end()
}

// What b takes while it is apart is on its disk and its stand-in's, and then only on the stand-in's.
func TestHealingRecoversWhatADeadHostHadLodged(t *testing.T) {
	s := begin(t, 4)
	s.awaitStandIn()
	alone := s.load(s.at(1))
	s.Net.Cut([]string{s.a.Address}, []string{s.b.Address})
	s.until("the sides are apart", func(sides hosts.Sides) bool { return sides.Copies[1].Peer < healing.Linked })
	s.awaitMore(alone, alone)
	must.Succeed(t, s.b.Destroy())
	s.await(hosts.AllSafe(s.b.Name))
	s.endWithin(smallGap)
}

func TestHealingIsNotNeededForADrain(t *testing.T) {
	s := begin(t, 4)
	s.do("host", "drain", s.b.Name)
	s.await(hosts.AllSafe(s.b.Name))
	s.awaitMore(s.routed)
	if v := s.endWithin(laneGap); v.Renumbered > 0 {
		t.Errorf("%d messages were renumbered", v.Renumbered)
	}
	if i := slices.IndexFunc(s.routed.Incidents, func(i audit.Incident) bool { return i.Kind == audit.Deferred }); i >= 0 {
		t.Errorf("a delivery was deferred: %+v", s.routed.Incidents[i])
	}
}

func TestHealingLeavesASilentSiteAlone(t *testing.T) {
	s := begin(t, 4)
	before := s.pair()
	site := s.In(s.b.SiteName)
	s.Net.Cut(site, append(s.In(s.a.SiteName), s.Net.Services, s.Net.Clients))
	s.awaitPage(healing.SiteSilent)
	s.until("a has waited out the grace", func(sides hosts.Sides) bool { return sides.Copies[0].Peer == healing.Unheard })
	s.awaitMore(s.routed, s.routed, s.routed)
	s.awaitPage(healing.SiteSilent)
	s.checkMonitoring()
	if seed := s.pair().Order.Seed; seed.Host != "" {
		t.Errorf("a seed was ordered: %+v", seed)
	}
	s.Net.Heal()
	if s.endWithin(laneGap); s.pair().Entry.Term != before.Entry.Term {
		t.Errorf("the record was %+v, and is %+v", before.Entry, s.pair().Entry)
	}
}

// Each side is silent to the other throughout, and to the directory in turn.
func TestHealingNeverReplacesBothSides(t *testing.T) {
	needsLong(t)
	s := begin(t, 4)
	onA, onB := s.load(s.at(0)), s.load(s.at(1))
	s.b.CutOff()
	s.until("b has lost its seat", func(sides hosts.Sides) bool { return sides.Order.Hosts[1] != s.b.Name })
	s.Net.Heal()
	s.a.CutOff()
	s.awaitPulse(s.a, healing.Silent)
	s.awaitPulse(s.b, healing.Alive)
	s.awaitMore(onA)
	t.Logf("b's clients have made %d changes, and the order is %+v", onB.Changes(), s.pair().Order)
	s.Net.Heal()
	s.awaitPulse(s.a, healing.Alive)
	s.end()
}

func TestHealingMakesNoJumpForFalseAlarms(t *testing.T) {
	needsLong(t)
	s := begin(t, 4)
	s.fill(4 * slowSeed)
	s.Net.Set(slow)
	for range 3 {
		s.b.Crash()
		s.awaitSeed()
		s.comeBack(s.b)
		s.until("the seed is dropped", func(sides hosts.Sides) bool { return sides.Safe() && sides.Order.Seed.Host == "" })
	}
	if s.endWithin(laneGap); s.hostOf(1) != s.b {
		t.Errorf("side b is on %s", s.hostOf(1).Name)
	}
}

// No more than two hosts of a site are replaced at once, so each dead seed's host is given up by the operator.
func TestHealingMakesNoJumpForDeadSeeds(t *testing.T) {
	needsLong(t)
	s := begin(t, 4)
	s.fill(4 * slowSeed)
	s.Net.Set(slow)
	s.b.Crash()
	var dead []*hosts.Host
	for range 4 {
		at := s.awaitSeed(dead...)
		must.Get(s.AddHost(s.limited(), s.b.SiteName))(t)
		must.Succeed(t, at.Destroy())
		s.awaitPulse(at, healing.Silent)
		s.do("host", "lost", "--yes", at.Name)
		dead = append(dead, at)
	}
	s.comeBack(s.b)
	if s.endWithin(laneGap); s.hostOf(1) != s.b {
		t.Errorf("side b is on %s", s.hostOf(1).Name)
	}
}

// b is still the side, so the pair goes on from it. What a took meanwhile comes from its stand-in.
func TestHealingWhenTheSurvivorDiesDuringTheSeed(t *testing.T) {
	needsLong(t)
	s := begin(t, 6)
	s.fill(2 * slowSeed)
	s.Net.Set(slow)
	s.b.Crash()
	s.awaitSeed()
	s.awaitMore(s.routed)
	must.Succeed(t, s.a.Destroy())
	s.Net.Set(fast)
	s.comeBack(s.b)
	s.await(hosts.AllSafe(s.a.Name))
	s.endWithin(smallGap)
}

// b comes back as its successor is seated, and races it for the link.
func TestHealingWhenTheHostReturnsAtTheSeating(t *testing.T) {
	needsLong(t)
	s := begin(t, 4)
	s.b.Crash()
	s.until("the seed is whole", func(sides hosts.Sides) bool {
		return sides.Seed.State == healing.Seeded || sides.Order.Hosts[1] != s.b.Name
	})
	s.comeBack(s.b)
	s.endWithin(smallGap)
}

func TestHealingPagesInsteadOfAThirdSeating(t *testing.T) {
	needsLong(t)
	s := begin(t, 4)
	var dead *hosts.Host
	for i := range 3 {
		must.Get(s.AddHost(s.limited(), s.b.SiteName))(t)
		if dead != nil {
			s.do("host", "lost", "--yes", dead.Name)
		}
		dead = s.hostOf(1)
		if must.Succeed(t, dead.Destroy()); i < 2 {
			s.await(hosts.AllSafe(dead.Name))
			s.awaitMore(s.routed)
		}
	}
	s.awaitPage(healing.Relapsing)
	s.do("host", "lost", "--yes", dead.Name)
	s.await(hosts.AllSafe(dead.Name))
	s.endWithin(smallGap)
}

// The pair's stand-in dies first, and must have been replaced when a side dies with changes that its peer lacks.
func TestHealingReplacesADeadStandIn(t *testing.T) {
	needsLong(t)
	s := begin(t, 8)
	s.awaitStandIn()
	first := s.Host(s.pair().Order.StandIn)
	must.Succeed(t, first.Destroy())
	s.until("there is another", func(sides hosts.Sides) bool { return sides.Order.StandIn != first.Name })
	s.awaitStandIn()
	alone := s.load(s.at(1))
	s.Net.Cut([]string{s.a.Address}, []string{s.b.Address})
	s.until("the sides are apart", func(sides hosts.Sides) bool { return sides.Copies[1].Peer < healing.Linked })
	s.awaitMore(alone, alone)
	must.Succeed(t, s.b.Destroy())
	s.await(hosts.AllSafe(s.b.Name))
	s.endWithin(smallGap)
}

// b has lodged changes, and so is declared gone, though it has only crashed. Then a dies, and b is all that is left.
// Bug HL3: nothing is lost, but the gap in UIDs is wide.
func TestHealingGoesOnFromASideThatWasDeclaredGone(t *testing.T) {
	needsLong(t)
	if isolate.KnownBug(t, "HL3", `UIDs have jumped by \d+, and 0 accounts`) {
		return
	}
	s := begin(t, 8)
	s.awaitStandIn()
	s.fill(slowSeed)
	alone := s.load(s.at(1))
	s.Net.Cut([]string{s.a.Address}, []string{s.b.Address})
	s.until("the sides are apart", func(sides hosts.Sides) bool { return sides.Copies[1].Peer < healing.Linked })
	s.awaitMore(alone)
	s.Net.Set(slow)
	s.b.Crash()
	s.until("b is declared gone", func(sides hosts.Sides) bool { return sides.Copies[0].PeerGone })
	s.awaitMore(s.routed)
	must.Succeed(t, s.a.Destroy())
	s.Net.Set(fast)
	s.comeBack(s.b)
	s.await(hosts.AllSafe(s.a.Name))
	s.endWithin(smallGap)
}
