package healsim

import (
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// small has pairs that take five minutes to seed.
func small(hosts, pairs int) *world { return newWorld(1, nil, hosts, pairs, 200e9) }

func (w *world) site(name string) []*host {
	return slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h.site != name })
}

func (w *world) broken() (n int) {
	for _, p := range w.pairs {
		if !p.isWhole() {
			n++
		}
	}
	return n
}

// expect is for the end of a story, when every pair must have two copies, and no more.
func (w *world) expect(t *testing.T, counts map[string]int) {
	t.Helper()
	w.expectCounts(t, counts)
	for _, p := range w.pairs {
		if !p.isWhole() || len(p.copies) != 2 {
			t.Errorf("%s is %s, with %d copies", p.name, w.plan.Pairs[p.name], len(p.copies))
		}
	}
}

func (w *world) expectCounts(t *testing.T, counts map[string]int) {
	t.Helper()
	if w.failure != nil {
		t.Error(w.failure)
	}
	for name, n := range counts {
		if w.counts[name] != n {
			t.Errorf("%s: %d, not %d", name, w.counts[name], n)
		}
	}
}

// pages returns all that begin from now on.
func (w *world) pages() *[]healing.Page {
	var begun, last []healing.Page
	w.watch = func() {
		for _, page := range w.plan.Pages {
			if !slices.Contains(last, page) {
				begun = append(begun, page)
			}
		}
		last = w.plan.Pages
	}
	return &begun
}

func expectPages(t *testing.T, got *[]healing.Page, want ...healing.Page) {
	t.Helper()
	if !slices.Equal(*got, want) {
		t.Errorf("paged for %v, not %v", *got, want)
	}
}

func (w *world) hostOf(s mailbox.Side) *host { return w.pairs[0].last[s].host }

func TestASilentSiteIsPagedOnceAndNotReplaced(t *testing.T) {
	for _, size := range [][2]int{{4, 1}, {4, 8}, {12, 24}} {
		w := small(size[0], size[1])
		pages := w.pages()
		for _, h := range w.site("west") {
			w.switchOff(h)
		}
		w.pass(24 * time.Hour)
		for _, h := range w.site("west") {
			w.switchOn(h)
			w.pass(2 * time.Minute)
		}
		w.pass(time.Hour)
		w.expect(t, map[string]int{"seeds": 0, "declarations": 0})
		expectPages(t, pages, healing.Page{Cause: healing.SiteSilent, Subject: "west"})
	}
}

func TestThreeSilentHostsOfASiteAreHeldBackAndTwoAreNot(t *testing.T) {
	for silent, seeds := range map[int]int{2: 8, 3: 0} {
		w := small(12, 24)
		for _, h := range w.site("west")[:silent] {
			w.switchOff(h)
		}
		w.pass(2 * time.Hour)
		w.expectCounts(t, map[string]int{"seeds": seeds, "seatings": seeds})
	}
}

func TestHostsThatDieOneAfterAnotherAreAllReplaced(t *testing.T) {
	w := small(12, 6)
	pages := w.pages()
	for _, h := range w.site("west")[:4] {
		w.destroy(h)
		w.pass(25 * time.Hour)
	}
	w.expect(t, nil)
	expectPages(t, pages)
}

func TestALostSiteIsReplacedInTheOtherAndThenMovesBack(t *testing.T) {
	w := small(8, 6)
	for _, h := range w.site("west") {
		w.destroy(h)
		h.wish.Lost, h.wasLost = true, true
	}
	w.pass(14 * time.Minute)
	w.expectCounts(t, map[string]int{"declarations": 6, "seeds": 6})
	w.pass(time.Hour)
	w.expect(t, map[string]int{"seatings": 6})
	w.join("north")
	w.join("north")
	w.pass(3 * time.Hour)
	w.expect(t, map[string]int{"retirements": 6})
	for _, p := range w.pairs {
		if p.last[mailbox.A].host.site == p.last[mailbox.B].host.site {
			t.Errorf("%s is in one site", p.name)
		}
	}
}

func TestAHostTakesTwoSeedsAtOnceAndNoPairEndsInOneSite(t *testing.T) {
	w := small(4, 6)
	w.destroy(w.hosts[1])
	w.pass(2 * time.Hour)
	w.expect(t, map[string]int{"seatings": 3, "most incoming": 2, "retirements": 0})
}

func TestTheLargestSeedGetsAHostToItself(t *testing.T) {
	w := small(6, 9)
	dead := w.hosts[1]
	var ofDead []*pair
	for _, p := range w.pairs {
		if dead.copies[p] != nil {
			ofDead = append(ofDead, p)
		}
	}
	large := ofDead[2]
	large.bytes *= 3
	for _, m := range large.copies {
		m.bytes = large.bytes
	}
	w.destroy(dead)
	w.pass(time.Second)
	large.copies[0].parted = w.now.Add(time.Minute) // its grace ends last
	w.pass(17 * time.Minute)
	for _, p := range ofDead[:2] {
		if p.order.Seed.Host == "" || p.order.Seed.Host == large.order.Seed.Host {
			t.Errorf("%s is seeded on %q, and the largest on %q", p.name, p.order.Seed.Host, large.order.Seed.Host)
		}
	}
}

func TestFalseAlarmsAndDeadSeedsSeatNobody(t *testing.T) {
	w := small(14, 1)
	p, b := w.pairs[0], w.hostOf(mailbox.B)
	for range 3 {
		w.switchOff(b)
		w.pass(17 * time.Minute)
		w.switchOn(b)
		w.pass(time.Hour)
	}
	w.expect(t, map[string]int{"seeds": 3, "wipes": 3, "seatings": 0, "declarations": 0})
	w.switchOff(b)
	w.pass(time.Minute)
	for range 4 {
		w.pass(15*time.Minute + 30*time.Second)
		w.destroy(w.byName[p.order.Seed.Host])
	}
	w.switchOn(b)
	w.pass(time.Hour)
	w.expect(t, map[string]int{"seeds": 7, "seatings": 0, "declarations": 0})
}

func TestASideIsGivenUpOnlyIfBothTheDirectoryAndItsPeerMissIt(t *testing.T) {
	w := small(6, 1)
	pages, b := w.pages(), w.hostOf(mailbox.B)
	b.mute = true
	w.pass(2 * time.Hour)
	b.mute, b.cut = false, true
	w.pass(2 * time.Hour)
	b.cut = false
	w.pass(time.Minute)
	w.expect(t, map[string]int{"seeds": 0})
	expectPages(t, pages, healing.Page{Cause: healing.Parted, Subject: "p000"})
}

func TestAStoppedHostIsWaitedFor(t *testing.T) {
	w := small(6, 1)
	a, b := w.hostOf(mailbox.A), w.hostOf(mailbox.B)
	mayStop := func(h *host, want bool) {
		t.Helper()
		if reasons := w.view().AgainstStop(h.name, w.now); want != (len(reasons) == 0) {
			t.Errorf("against stopping %s: %q", h.name, reasons)
		}
	}
	mayStop(b, true)
	b.wish.StopUntil, b.restarted = w.now.Add(3*time.Hour), false
	mayStop(a, false)
	w.switchOff(b)
	w.pass(2 * time.Hour)
	mayStop(a, false)
	mayStop(w.byName[w.pairs[0].order.StandIn], false)
	w.switchOn(b)
	w.pass(time.Minute)
	mayStop(a, true)
	w.expect(t, map[string]int{"seeds": 0})
	w.switchOff(b)
	w.pass(time.Hour + time.Minute)
	mayStop(w.byName[w.pairs[0].order.Seed.Host], false)
	w.pass(5 * time.Minute)
	w.expectCounts(t, map[string]int{"seatings": 1})
	mayStop(a, false)
	mayStop(w.byName[w.pairs[0].order.Hosts[mailbox.B]], false)
}

func TestASideIsDeclaredGoneOnlyOnceItsStreamHasStopped(t *testing.T) {
	w := small(6, 1)
	p := w.pairs[0]
	p.bytes *= 100
	a, b := p.last[mailbox.A], p.last[mailbox.B]
	b.host.cut = true
	w.pass(time.Minute)
	b.host.mute = true
	for range 10 {
		w.deliver(b)
		w.pass(5 * time.Minute)
	}
	w.expectCounts(t, map[string]int{"declarations": 0})
	w.destroy(b.host)
	w.pass(grace)
	w.expectCounts(t, map[string]int{"declarations": 1, "seatings": 0})
	if a.mail != b.mail {
		t.Error("users are missing mail")
	}
}

// Seed 8725 of the storms.
func TestAFormerMachineIsDeclaredIfItsSuccessorDiesBeforeItLinks(t *testing.T) {
	w := small(8, 1)
	p := w.pairs[0]
	a, b := p.last[mailbox.A], p.last[mailbox.B]
	w.switchOff(b.host)
	w.watch = func() {
		if c := p.all[len(p.all)-1]; p.Has(mailbox.B, c.id) && c != b && !c.host.destroyed {
			w.destroy(c.host)
			p.bytes *= 100
			b.mail, b.lodged, b.hasLodged = 1, 1, true
		}
	}
	w.pass(time.Hour)
	if w.expectCounts(t, map[string]int{"declarations": 1, "seatings": 1}); a.mail != b.mail {
		t.Error("users are missing mail")
	}
}

// In one storm, the side that had declared then died, and so did its successor. The other side declared it in turn.
func TestARestoreForgetsNoDeclaration(t *testing.T) {
	w := small(8, 1)
	p, before := w.pairs[0], w.snapshot()
	p.bytes *= 100
	b := p.last[mailbox.B]
	b.host.cut = true
	w.pass(time.Minute)
	w.deliver(b)
	w.switchOff(b.host)
	w.pass(time.Hour)
	w.restore(before)
	w.switchOn(b.host)
	w.pass(time.Minute)
	if w.expectCounts(t, nil); p.Doubted || p.Gone != b.id {
		t.Errorf("%+v", p.Entry)
	}
}

// Bug HL3. The sides link, and part again before they are safe.
func TestADeclarationLastsUntilThePairIsSafe(t *testing.T) {
	w := small(6, 1)
	p := w.pairs[0]
	p.bytes *= 100
	a, b := p.last[mailbox.A], p.last[mailbox.B]
	for _, m := range []*machine{b, a} {
		m.host.cut = true
		w.pass(time.Minute)
		w.deliver(m)
		w.switchOff(m.host)
		w.pass(time.Hour)
		m.host.cut, b.lame, a.lame = false, true, true // which keeps them from being safe
		w.switchOn(m.host)
		w.pass(time.Minute)
	}
	w.expectCounts(t, map[string]int{"declarations": 1})
}

func TestASideThatCameBackCanBeDeclaredAgain(t *testing.T) {
	w := small(6, 1)
	p := w.pairs[0]
	p.bytes *= 100
	for _, m := range p.last {
		m.host.cut = true
		w.pass(time.Minute)
		w.deliver(m)
		w.switchOff(m.host)
		w.pass(time.Hour)
		m.host.cut = false
		w.switchOn(m.host)
		w.pass(time.Hour)
	}
	w.expect(t, map[string]int{"declarations": 2, "seatings": 0})
}

func TestAThirdSeatingInADayIsPagedFor(t *testing.T) {
	w := small(12, 1)
	pages := w.pages()
	for range 3 {
		w.destroy(w.hostOf(mailbox.B))
		w.pass(time.Hour)
	}
	w.expectCounts(t, map[string]int{"seeds": 3, "seatings": 2})
	expectPages(t, pages, healing.Page{Cause: healing.Relapsing, Subject: "p000"})
	w.pairs[0].move = healing.Move{Machine: w.pairs[0].Seats[mailbox.B].Machine}
	w.pass(time.Hour)
	w.expect(t, map[string]int{"seatings": 3})
}

func TestASurvivorThatDiesInTheRebuildIsPagedFor(t *testing.T) {
	w := small(8, 1)
	pages, a, b := w.pages(), w.hostOf(mailbox.A), w.hostOf(mailbox.B)
	w.switchOff(b)
	w.pass(22 * time.Minute)
	w.destroy(a)
	w.switchOn(b)
	w.pass(24 * time.Hour)
	w.expectCounts(t, map[string]int{"seatings": 1, "wipes": 0})
	expectPages(t, pages, healing.Page{Cause: healing.NoSurvivor, Subject: "p000"})
}

func TestAFullFleetIsPagedForAndHealsOnceItHasRoom(t *testing.T) {
	w := small(2, 1)
	pages := w.pages()
	w.destroy(w.hosts[1])
	w.pass(time.Hour)
	expectPages(t, pages, healing.Page{Cause: healing.NoRoom, Subject: "p000"})
	w.join("west")
	w.pass(time.Hour)
	w.expect(t, map[string]int{"seatings": 1})
}

func TestADrainRetiresEverySideAndMovesTheStandIns(t *testing.T) {
	w := small(8, 16)
	pages, h := w.pages(), w.hosts[3]
	h.wish.Drain = true
	w.pass(2 * time.Hour)
	w.expect(t, map[string]int{"retirements": 4, "seatings": 4, "wipes": 4, "declarations": 0, "most incoming": 1})
	expectPages(t, pages)
	if n := w.view().Duties(h.name); n > 0 {
		t.Errorf("it has a part in %d pairs", n)
	}
	for _, p := range w.pairs {
		if p.order.StandIn == "" || slices.Contains(p.order.Hosts[:], p.order.StandIn) {
			t.Errorf("%s: %+v", p.name, p.order)
		}
	}
}

func TestALostStandInMakesWayThoughOnlyTheSeedsHostIsLeft(t *testing.T) {
	w := small(4, 1)
	p := w.pairs[0]
	lost := w.byName[p.order.StandIn]
	spare := w.hosts[slices.IndexFunc(w.hosts, func(h *host) bool { return h != lost && h.copies[p] == nil })]
	side := mailbox.Side(slices.IndexFunc(p.last[:], func(m *machine) bool { return m.host.site == spare.site }))
	p.move = healing.Move{Machine: p.Seats[side].Machine}
	w.pass(time.Second)
	w.destroy(lost)
	lost.wish.Lost = true
	if w.pass(time.Minute); p.order.StandIn != spare.name {
		t.Errorf("during the move: %+v", p.order)
	}
	w.pass(time.Hour)
	if w.expect(t, map[string]int{"retirements": 1}); p.order.StandIn == lost.name || p.order.StandIn == "" || p.order.Entrusts(p.order.StandIn) {
		t.Errorf("after it: %+v", p.order)
	}
}

func TestADeadSideIsReplacedAndKeptUntilItIsDiscarded(t *testing.T) {
	w := small(6, 1)
	p, b := w.pairs[0], w.pairs[0].last[mailbox.B]
	b.broken, b.brokeAt = true, w.now
	w.pass(30 * 24 * time.Hour)
	p.discard, b.discarded = healing.Discard{Host: b.host.name, Term: p.Term - 1}, true
	w.pass(time.Hour)
	w.expectCounts(t, map[string]int{"seatings": 1, "wipes": 0})
	p.discard.Term = p.Term
	w.pass(time.Hour)
	w.expect(t, map[string]int{"wipes": 1})
}

func TestASideThatHasLostItsVolumeRetires(t *testing.T) {
	w := small(6, 1)
	p := w.pairs[0]
	p.last[mailbox.B].lame = true
	w.pass(time.Minute)
	if len(w.view().AgainstStop(w.hostOf(mailbox.A).name, w.now)) == 0 {
		t.Error("the only whole copy may be stopped")
	}
	w.pass(time.Hour)
	if w.expectCounts(t, map[string]int{"seatings": 1, "retirements": 1, "wipes": 0}); !p.isWhole() {
		t.Errorf("the pair is %s", w.plan.Pairs[p.name])
	}
}

// A restore to before a seating, with the survivor cut off and the former machine alive.
func TestAFormerMachineDoesNotPassForTheSurvivorAfterARestore(t *testing.T) {
	w := small(8, 1)
	before, a, b := w.snapshot(), w.hostOf(mailbox.A), w.hostOf(mailbox.B)
	w.switchOff(b)
	w.pass(time.Hour)
	c := w.hostOf(mailbox.B)
	a.deaf, a.cut, c.deaf, c.cut = true, true, true, true
	w.restore(before)
	w.switchOn(b)
	pages := w.pages()
	w.pass(2 * time.Hour)
	expectPages(t, pages, healing.Page{Cause: healing.Unsettled, Subject: "p000"})
	a.deaf, a.cut, c.deaf, c.cut = false, false, false, false
	w.pass(time.Hour)
	w.expect(t, map[string]int{"seatings": 1})
}

// One healer means to replace b, and stalls. The other replaces a, and then the first one's write arrives.
func TestASlowHealerDoesNotForkThePair(t *testing.T) {
	w := small(8, 1)
	p, a, b := w.pairs[0], w.hostOf(mailbox.A), w.hostOf(mailbox.B)
	isolate := func(h *host, so bool) { h.deaf, h.cut = so, so }
	isolate(b, true)
	w.pass(17 * time.Minute)
	w.copySeeds(time.Hour)
	w.report(w.byName[p.order.Seed.Host])
	slow := healer{steps: w.view().Plan(w.now).Steps, revisions: map[string]int{p.name: p.revision}}
	if len(slow.steps) != 1 || !slow.steps[0].Record.Awaits(mailbox.B) {
		t.Fatalf("the slow healer has %+v", slow.steps)
	}
	seed := w.byName[p.order.Seed.Host]
	isolate(seed, true)
	isolate(a, true)
	isolate(b, false)
	for p.last[mailbox.A].host == a && w.failure == nil {
		w.pass(time.Minute)
	}
	d := w.hostOf(mailbox.A)
	isolate(b, true)
	isolate(d, true)
	w.runHealer(&slow)
	isolate(a, false)
	isolate(seed, false)
	w.pass(time.Hour)
	isolate(b, false)
	isolate(d, false)
	w.pass(time.Hour)
	w.expect(t, map[string]int{"seatings": 1})
}

// Each host that has a part in a healing or a move dies, or restarts, after each thing that happens in it.
func TestAHealingSurvivesADeathAfterEachStep(t *testing.T) {
	for _, planned := range []bool{false, true} {
		for step, reached := 1, true; reached; step++ {
			for victim := range 6 {
				w := small(8, 1)
				p, a, b := w.pairs[0], w.hostOf(mailbox.A), w.hostOf(mailbox.B)
				if b.wish.Drain = planned; !planned {
					w.destroy(b)
				}
				steps, struck := 0, (*host)(nil)
				w.watch = func() {
					if !w.changed {
						return
					}
					if steps++; steps == step {
						struck = []*host{a, b, p.copies[len(p.copies)-1].host}[victim%3]
						if w.switchOff(struck); victim >= 3 && struck != a {
							w.destroy(struck)
						}
					}
				}
				w.pass(2 * time.Hour)
				w.watch = nil
				if reached = struck != nil; reached {
					w.switchOn(struck)
				}
				w.pass(2 * time.Hour)
				if w.expect(t, nil); t.Failed() {
					t.Fatalf("planned %v, step %d, victim %d", planned, step, victim)
				}
			}
		}
	}
}
