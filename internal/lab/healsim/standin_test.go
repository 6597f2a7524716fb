package healsim

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestAStandInIsKeptUntilBothSidesHaveLeftIt(t *testing.T) {
	w := small(6, 1)
	p := w.pairs[0]
	first, slow := w.byName[p.order.StandIn], w.sideOn(p, mailbox.B)
	slow.stuck, first.wish.Drain = true, true
	w.pass(time.Minute)
	second := w.byName[p.order.StandIn]
	second.wish.Drain = true
	w.pass(time.Minute)
	if p.order.LastStandIn != first.name || p.order.StandIn != second.name || w.view().CountsOn(first.name, w.now) != p.name {
		t.Errorf("while a side lodges with %s: %+v", first.name, p.order)
	}
	slow.stuck = false
	if w.pass(time.Minute); w.view().Duties(first.name)+w.view().Duties(second.name) > 0 {
		t.Errorf("once it has followed: %+v", p.order)
	}
}

// No side of the simulator ever says that it knows of a loss, as is so after a restart.
func TestAStandInThatFellSilentWithASideIsKeptUntilItIsRead(t *testing.T) {
	w := small(8, 1)
	p := w.pairs[0]
	standIn := w.byName[p.order.StandIn]
	w.switchOff(standIn)
	w.destroy(w.hostOf(mailbox.B))
	if w.pass(2 * time.Hour); !p.isWhole() || p.order.StandIn != standIn.name {
		t.Fatalf("while it is away: %+v", p.order)
	}
	w.switchOn(standIn)
	standIn.wish.Drain = true
	if w.pass(time.Minute); w.view().Duties(standIn.name) > 0 || p.order.Unread {
		t.Errorf("once it has been read: %+v", p.order)
	}
}

func TestAPairThatLacksASideCountsOnItsStandIn(t *testing.T) {
	w := small(6, 1)
	p := w.pairs[0]
	if pair := w.view().CountsOn(p.order.StandIn, w.now); pair != "" {
		t.Error("a pair that is safe counts on it")
	}
	w.switchOff(w.hostOf(mailbox.B))
	if w.pass(time.Minute); w.view().CountsOn(p.order.StandIn, w.now) != p.name {
		t.Error("a drain would say that it can be switched off")
	}
}

// Bug HL8. Both still run when the second is asked for.
func TestASideAndItsStandInAreNotStoppedTogether(t *testing.T) {
	for side := range mailbox.Side(2) {
		for first := range 2 {
			w := small(6, 1)
			two := [2]*host{w.hostOf(side), w.byName[w.pairs[0].order.StandIn]}
			one, other := two[first], two[1-first]
			one.wish.StopUntil, one.restarted = w.now.Add(time.Hour), false
			if len(w.view().AgainstStop(other.name, w.now)) == 0 {
				t.Errorf("%s may be stopped with %s", other.name, one.name)
			}
			w.switchOff(one)
			w.pass(time.Minute)
			w.switchOn(one)
			w.pass(time.Minute)
			if reasons := w.view().AgainstStop(other.name, w.now); len(reasons) > 0 {
				t.Errorf("once %s is back: %q", one.name, reasons)
			}
		}
	}
}

// Bug FR8.
func TestAStandInIsKeptForAFormerMachineThatMayLodgeThere(t *testing.T) {
	for _, end := range []string{"a hand-over", "a loss", "a drain"} {
		w := small(6, 1)
		p := w.pairs[0]
		first, former := w.byName[p.order.StandIn], w.hostOf(mailbox.B)
		former.deaf, former.cut = true, true
		w.pass(time.Hour)
		first.wish.Drain, first.lodging = true, []string{p.name}
		w.pass(time.Hour)
		if p.order.LastStandIn != first.name || w.view().CountsOn(first.name, w.now) != p.name {
			t.Fatalf("while mail is lodged there: %+v", p.order)
		}
		first.wish.Drain, first.lodging = false, nil
		if w.pass(24 * time.Hour); p.order.LastStandIn != first.name {
			t.Fatalf("while it is in nobody's way: %+v", p.order)
		}
		switch end {
		case "a hand-over":
			former.deaf, former.cut = false, false
		case "a loss":
			former.wish.Lost = true
		default:
			first.wish.Drain = true
		}
		if w.pass(time.Minute); w.view().Duties(first.name) > 0 {
			t.Errorf("after %s: %+v", end, p.order)
		}
	}
}
