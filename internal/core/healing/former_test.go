package healing

import (
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/seating"
)

// nextOrder returns the pair's, after the healer's step.
func (f Fleet) nextOrder() Order {
	for _, step := range f.Plan(time.Unix(1_800_000_000, 0)).Steps {
		return step.Order
	}
	return f.Pairs["p"].Order
}

func (f Fleet) changePair(change func(*Pair)) {
	p := f.Pairs["p"]
	change(&p)
	f.Pairs["p"] = p
}

// Bug FH17.
func TestOnlyAHostThatHasHadASideAndMayStillHaveItIsFormer(t *testing.T) {
	f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
	f.changePair(func(p *Pair) { p.Order.Former = []string{"h2", "h3", "h4", "removed"} })
	f.change("h3", func(h *Host, _ *Copy) { h.Pulse = Silent })
	for _, host := range []string{"h4", "h5"} {
		f.change(host, func(_ *Host, c *Copy) { c.State = Running })
	}
	if got := f.nextOrder().Former; !slices.Equal(got, []string{"h3", "h4"}) {
		t.Errorf("the former hosts are %q", got)
	}
}

// Bug BV4.
func TestAHostThatWasLostUnderAnEarlierReleaseIsFormer(t *testing.T) {
	f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
	f.changePair(func(p *Pair) {
		p.Entry.Former = []seating.Former{{Machine: 7, Host: "h3"}, {Machine: 7, Host: "h4"}, {Machine: 7, Host: "h5"}}
	})
	f.change("h3", func(h *Host, c *Copy) { h.Pulse, h.Wish.Lost, c.State, c.Machine = Silent, true, Running, 7 })
	f.change("h4", func(h *Host, c *Copy) { h.Pulse, c.State, c.Machine = Silent, Running, 7 })
	f.change("h5", func(h *Host, _ *Copy) { h.Pulse, h.Wish.Lost = Silent, true })
	if got := f.nextOrder().Former; !slices.Equal(got, []string{"h3"}) {
		t.Errorf("the former hosts are %q", got)
	}
}

// Bug US9.
func TestAnAdoptedPairKnowsItsFormerHosts(t *testing.T) {
	f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
	entry := f.Pairs["p"].Entry
	delete(f.Pairs, "p")
	entry.Former = []seating.Former{{Machine: 7, Host: "h3"}, {Machine: 8, Host: "h4"}}
	for _, host := range []string{"h4", "h5"} {
		f.change(host, func(h *Host, c *Copy) { h.Pulse, c.State = Silent, Running })
	}
	if o, err := f.Adopt("p", entry, [2]string{"h0", "h1"}, time.Unix(1_800_000_000, 0)); err != nil || !slices.Equal(o.Former, []string{"h4"}) {
		t.Errorf("%+v, %v", o, err)
	}
}

// Bug FH3.
func TestAStandInThatKeepsStreamsUnaskedStaysInTheOrderUntilItIsRead(t *testing.T) {
	f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
	f.change("h3", func(h *Host, _ *Copy) { h.Report.Keeps = []string{"p"} })
	if len(f.Unclaimed("p")) == 0 {
		t.Error("status doesn't name it")
	}
	sides := func(change func(*Host, *Copy)) {
		f.change("h0", change)
		f.change("h1", change)
	}
	for _, step := range []struct {
		what   string
		change func(*Host, *Copy)
		want   string
	}{
		{"at first", func(h *Host, _ *Copy) { h.Report.Run = "run" }, "h3"},
		{"before the sides have heard of it", func(*Host, *Copy) {}, "h3"},
		{"before they have reached it", func(_ *Host, c *Copy) { c.LastStandIn, c.Unreached = "h3", true }, "h3"},
		{"once they have read it", func(_ *Host, c *Copy) { c.Unreached = false }, ""},
	} {
		sides(step.change)
		f.changePair(func(p *Pair) { p.Order = f.nextOrder() })
		f.change("h3", func(h *Host, _ *Copy) { h.Report.Keeps = nil })
		if got := f.Pairs["p"].Order.LastStandIn; got != step.want {
			t.Errorf("%s the last stand-in is %q", step.what, got)
		}
	}
}

// Bug FH3.
func TestASurvivorKeepsASilentStandInThatItsOrderHasLost(t *testing.T) {
	for _, c := range []struct {
		own  Copy
		host Host
		want bool
	}{
		{Copy{Peer: Apart}, Host{}, true},
		{Copy{Peer: Safe, Unread: true}, Host{}, true},
		{Copy{Peer: Safe}, Host{}, false},
		{Copy{Peer: Apart}, Host{Wish: Wish{Lost: true}}, false},
		{Copy{Peer: Apart}, Host{Pulse: Alive}, false},
		{Copy{Peer: Apart}, Host{Name: "h3", Pulse: Alive, Report: Report{Keeps: []string{"p"}}}, true},
	} {
		f := linkedPair([2]Ailment{}, [2]bool{}, c.own.Peer)
		if f.Hosts["h3"] = c.host; f.MustRead("p", c.own, "h3") != c.want {
			t.Errorf("%+v", c)
		}
	}
}

// Bug US3.
func TestASeedThatNeverTookItsSeatIsWipedUnlessItsSourceIsLost(t *testing.T) {
	for born, want := range map[uint32]Action{2: Wipe, 1: Serve} {
		f, left := linkedPair([2]Ailment{}, [2]bool{}, Safe), Copy{State: Running, Machine: 9, Unused: true, Unmet: true, Born: born}
		f.change("h1", func(_ *Host, c *Copy) { c.Born = 2 })
		f.change("h4", func(_ *Host, c *Copy) { *c = left })
		f.changePair(func(p *Pair) { p.Order = f.nextOrder() })
		if got := f.Task("p", "h4", left).Do; got != want {
			t.Errorf("with Born %d it is to %v", born, got)
		}
	}
}

// Bug BV6.
func TestAStandInWhoseStreamsNobodyCanOpenIsNamedAndNotRead(t *testing.T) {
	f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
	f.change("h3", func(h *Host, _ *Copy) { h.Report.Locked = []string{"p"} })
	if places, next := f.Unclaimed("p"), f.nextOrder(); len(places) != 1 || next.LodgesAt("h3") {
		t.Errorf("%q, %+v", places, next)
	}
}
