package healsim

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bugs FH5, FH10, PB11 and US11.
func TestASideIsReplacedOnceItsDiskHasFailedOrIsFullAndDrained(t *testing.T) {
	for _, ails := range []healing.Ailment{healing.Hung, healing.Diskless, healing.Full} {
		w := small(6, 1)
		p, b := w.pairs[0], w.pairs[0].last[mailbox.B]
		b.ails, b.ailsAt, b.host.wish.Drain = ails, w.now, ails == healing.Full
		w.part(b)
		w.pass(2 * time.Hour)
		if w.expectCounts(t, map[string]int{"seatings": 1}); !p.isWhole() {
			t.Errorf("%s: the pair is %s", ails, w.plan.Pairs[p.name])
		}
	}
}

// Bug FH16.
func TestASuccessorIsSeatedOnlyOnceThePeerHasHeardOfTheRetirement(t *testing.T) {
	w := small(6, 1)
	p := w.pairs[0]
	a, b := p.last[mailbox.A], p.last[mailbox.B]
	p.move = healing.Move{Machine: a.id}
	for !a.retired && w.failure == nil {
		w.round(time.Second)
		if p.order.Seed.Retire != 0 { // the healer sees its report before the peer has its visit
			w.work(a.host, p, healing.Task{Do: healing.Retire})
		}
	}
	b.peerRetired, a.host.cut = false, true
	w.pass(time.Minute)
	w.expectCounts(t, map[string]int{"retirements": 1, "seatings": 0})
	a.host.cut = false
	w.pass(time.Hour)
	w.expect(t, map[string]int{"seatings": 1})
}

// Bug FH7.
func TestTheStandInOfAPairThatIsApartIsNotStopped(t *testing.T) {
	w := small(6, 1)
	w.hostOf(mailbox.B).cut = true
	if w.pass(time.Minute); len(w.view().AgainstStop(w.pairs[0].order.StandIn, w.now)) == 0 {
		t.Error("it may be")
	}
}

// Bug FH9.
func TestAMoveTakesAFailingSeedElsewhere(t *testing.T) {
	w := small(8, 1)
	p := w.pairs[0]
	p.bytes *= 3
	w.destroy(w.hostOf(mailbox.B))
	w.pass(grace + time.Minute)
	f, failing := w.view(), p.order.Seed.Host
	f.Hosts[failing].Report.Copies[p.name] = healing.Copy{Side: mailbox.B, State: healing.Seeding, Trouble: "no route"}
	for _, to := range w.site("west") {
		if moved := p.asRead(); !to.off && to.name != failing {
			moved.Move = healing.Move{Machine: p.Seats[mailbox.B].Machine, To: to.name}
			f.Pairs[p.name] = moved
			if steps := f.Plan(w.now).Steps; len(steps) != 1 || steps[0].Order.Seed.Host != to.name {
				t.Errorf("to %s: %+v", to.name, steps)
			}
		}
	}
}

// Bug FH12.
func TestASiteIsSilentThoughOneOfItsHostsWasStopped(t *testing.T) {
	w := small(4, 2)
	pages := w.pages()
	w.site("west")[0].wish.StopUntil = w.now.Add(3 * time.Hour)
	for _, h := range w.site("west") {
		w.switchOff(h)
	}
	w.pass(2 * time.Hour)
	w.expectCounts(t, map[string]int{"seeds": 0})
	expectPages(t, pages, healing.Page{Cause: healing.SiteSilent, Subject: "west"})
}

// Bug FH15.
func TestASeedThatOutlivesItsSourceIsKeptUntilThatHasAReceipt(t *testing.T) {
	for _, comesBack := range []bool{false, true} {
		w := small(8, 1)
		p := w.pairs[0]
		a, b := p.last[mailbox.A], p.last[mailbox.B]
		w.switchOff(a.host)
		w.pass(time.Minute)
		b.mail = 1
		w.pass(grace + time.Minute)
		w.copySeeds(time.Hour)
		seed := w.byName[p.order.Seed.Host]
		w.switchOff(b.host)
		w.switchOn(a.host)
		b.host.beat = w.now.Add(-aliveFor)
		pages := w.pages()
		w.pass(2 * time.Hour)
		expectPages(t, pages, healing.Page{Cause: healing.SeedKept, Subject: p.name})
		w.expectCounts(t, map[string]int{"seatings": 1, "wipes": 0})
		if comesBack {
			w.switchOn(b.host)
		} else {
			w.destroy(b.host)
			p.discard, seed.copies[p].discarded = healing.Discard{Host: seed.name, Term: p.Term}, true
		}
		w.pass(time.Hour)
		w.expect(t, nil)
	}
}

// Bug HV3.
func TestAPairThatIsFullOnBothSidesIsDrained(t *testing.T) {
	w := small(6, 1)
	for _, m := range w.pairs[0].last {
		m.ails, m.ailsAt, m.host.wish.Drain = healing.Full, w.now, true
	}
	w.pass(3 * time.Hour)
	if w.expectCounts(t, map[string]int{"seatings": 2}); !w.pairs[0].isWhole() {
		t.Errorf("the pair is %s", w.plan.Pairs[w.pairs[0].name])
	}
}

// Bug XS4.
func TestAHostThatDiesSoonAfterItsReturnIsPagedForThoughElectionsRenewItsLeases(t *testing.T) {
	for _, wholeSite := range []bool{false, true} {
		w := small(8, 1)
		dead := []*host{w.hostOf(mailbox.B)}
		if wholeSite {
			dead = w.site(dead[0].site)
		}
		for _, h := range dead {
			h.backUntil = w.now.Add(grace)
			w.switchOff(h)
		}
		pages := w.pages()
		(&illness{world: w, elects: true}).endure(3 * grace)
		expectPages(t, pages, healing.Page{Cause: healing.Overdue, Subject: w.pairs[0].name})
	}
}
