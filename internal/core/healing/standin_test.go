package healing

import (
	"testing"
	"time"
)

func (f Fleet) change(host string, change func(*Host, *Copy)) {
	h := f.Hosts[host]
	c := h.Report.Copies["p"]
	change(&h, &c)
	if f.Hosts[host] = h; c != (Copy{}) {
		h.Report.Copies["p"] = c
	}
}

// Bug FH18.
func TestAnOldKeyStaysUntilTheStandInHasBeenReachedWithBoth(t *testing.T) {
	for name, trouble := range map[string]func(Fleet){
		"":                      func(Fleet) {},
		"its host is off":       func(f Fleet) { f.change("h2", func(h *Host, _ *Copy) { h.Pulse = Away }) },
		"a side can't reach it": func(f Fleet) { f.change("h1", func(_ *Host, c *Copy) { c.OldKey = true }) },
	} {
		f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
		for _, host := range []string{"h0", "h1"} {
			f.change(host, func(_ *Host, c *Copy) { c.Key, c.NextKey = "old", "new" })
		}
		trouble(f)
		if next, err := f.NextRotation("p", Rotation{From: "old", To: "new"}, time.Unix(1_800_000_000, 0)); (next.Dropped == 1) != (name == "") {
			t.Errorf("%q: %+v, %v", name, next, err)
		}
	}
}

// Bug FH6.
func TestTheLastStandInStaysUntilTheSidesHaveEmptiedIt(t *testing.T) {
	for _, c := range []struct {
		leaving bool
		pulse   Pulse
		want    string
	}{{true, Alive, "h3"}, {false, Alive, ""}, {true, Away, ""}} {
		f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
		f.change("h0", func(_ *Host, side *Copy) { side.Leaving = c.leaving })
		f.change("h3", func(h *Host, _ *Copy) { h.Pulse = c.pulse })
		p := f.Pairs["p"]
		p.Order.LastStandIn = "h3"
		next := p.Order
		if f.planner(time.Unix(1_800_000_000, 0)).examine(p).tendStandIn(&next); next.LastStandIn != c.want {
			t.Errorf("%+v: the last stand-in is %q", c, next.LastStandIn)
		}
	}
}

// Bug FH1.
func TestAFormerMachineThatOwesThePairChangesIsNamed(t *testing.T) {
	for left, named := range map[Copy]bool{
		{State: Dead, Owes: true}: true, {State: Running, Owes: true}: true,
		{State: Dead}: false, {State: Running, Owes: true, MayWipe: true}: false,
	} {
		f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
		f.change("h4", func(_ *Host, c *Copy) { *c = left })
		if places := f.Unclaimed("p"); (len(places) > 0) != named {
			t.Errorf("%+v: %q", left, places)
		}
	}
}
