package healing

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
)

// linkedPair runs on h0 and h1, beside four empty hosts.
func linkedPair(ails [2]Ailment, drains [2]bool, contact Contact) Fleet {
	p := Pair{Name: "p", Order: Order{Hosts: [2]string{"h0", "h1"}, StandIn: "h2"}}
	p.Entry.Record = seating.Record{Pair: 1, Term: 1, Hosted: true, Seats: [2]seating.Seat{{Machine: 1, Host: "h0"}, {Machine: 2, Host: "h1"}}}
	f := Fleet{Hosts: map[string]Host{}, Pairs: map[string]Pair{"p": p}}
	for i := range 6 {
		h := Host{Name: fmt.Sprint("h", i), Pulse: Alive, Report: Report{Site: fmt.Sprint(i % 2), Slots: 4, Volumes: []Volume{{Size: 100, Free: 100}}, Copies: map[string]Copy{}}}
		if i < 2 {
			h.Wish.Drain = drains[i]
			h.Report.Copies["p"] = Copy{Side: mailbox.Side(i), State: Running, Machine: uint64(i + 1), Term: 1, Sound: true, Peer: contact, StandIn: "h2", Ails: ails[i], Chronic: ails[i] != ""}
		}
		f.Hosts[h.Name] = h
	}
	return f
}

// A guard must not leave a pair with no way forward, and nobody told. Bugs FH2, PB1 and US10.
func TestAnIllSideIsReplacedOrPagedForAndNeverLeftAlone(t *testing.T) {
	all, now := []Ailment{"", Hung, Diskless, Full, Stranded, Damaged, Unready, Unroutable}, time.Unix(1_800_000_000, 0)
	for n := range len(all) * len(all) * 8 {
		ails, drains := [2]Ailment{all[n/8%len(all)], all[n/8/len(all)]}, [2]bool{n&1 != 0, n&2 != 0}
		contact := Linked + Contact(n>>2&1)
		if ails == [2]Ailment{} {
			continue
		}
		f := linkedPair(ails, drains, contact)
		plan, name := f.Plan(now), fmt.Sprintf("%q, draining %v, contact %d", ails, drains, contact)
		var seed Seed
		if len(plan.Steps) > 0 {
			seed = plan.Steps[0].Order.Seed
		}
		isUseful := seed.Host != "" && ails[seed.Side] != "" && (ails[seed.Side.Peer()] == "" || ails[0] == ails[1])
		if !isUseful && len(plan.Pages) == 0 {
			t.Errorf("%s: %s, with the seed %+v and no page", name, plan.Pairs["p"], seed)
		}
		for s, host := range f.Pairs["p"].Order.Hosts {
			if ails[s] == "" && len(f.AgainstStop(host, now)) == 0 {
				t.Errorf("%s: the only side that works may be stopped", name)
			} else if ails[1-s] == "" && contact == Safe && ails[s] != Hung && len(f.AgainstStop(host, now)) > 0 {
				t.Errorf("%s: the ill side may not be stopped", name)
			}
		}
	}
}

func TestAnAgentRestartsOnlyASideThatMayBeStopped(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	for name, c := range map[string]struct {
		change func(own *Copy, other *Host)
		may    bool
	}{
		"nothing":             {func(*Copy, *Host) {}, true},
		"a backlog":           {func(own *Copy, _ *Host) { own.Ahead = true }, false},
		"a peer's old report": {func(_ *Copy, other *Host) { other.Pulse = Away }, false},
		"a peer that upgrades": {func(_ *Copy, other *Host) {
			other.Wish, other.Restarted = Wish{Upgrade: "2", StopUntil: now.Add(time.Hour)}, true
		}, false},
	} {
		f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
		own, other := f.Hosts["h0"].Report.Copies["p"], f.Hosts["h1"]
		c.change(&own, &other)
		f.Hosts["h0"].Report.Copies["p"], f.Hosts["h1"] = own, other
		if restarts, stops := f.MayRestart("p", own, now), len(f.AgainstStop("h0", now)) == 0; restarts != c.may || stops != c.may {
			t.Errorf("with %s: may restart %v, may stop %v", name, restarts, stops)
		}
	}
}

// Bug HV1.
func TestADrainWaitsForAFullSideToGiveWhatOnlyItHas(t *testing.T) {
	for _, c := range []struct{ gives, awaits, replaced bool }{{false, false, true}, {true, false, false}, {false, true, false}} {
		f := linkedPair([2]Ailment{Full, ""}, [2]bool{true, false}, Linked)
		f.change("h0", func(_ *Host, side *Copy) { side.Gives = c.gives })
		f.change("h1", func(_ *Host, side *Copy) { side.Awaits = c.awaits })
		if plan := f.Plan(time.Unix(1_800_000_000, 0)); (plan.Pairs["p"] == Healing) != c.replaced {
			t.Errorf("%+v: it is %s", c, plan.Pairs["p"])
		}
	}
}

// Bug HV2.
func TestAPairThatPagesMayStillBeSafe(t *testing.T) {
	for contact, want := range map[Contact]bool{Safe: true, Linked: false} {
		f := linkedPair([2]Ailment{"", Full}, [2]bool{}, contact)
		if state := f.Plan(time.Unix(1_800_000_000, 0)).Pairs["p"]; state != Stuck || f.IsSafe("p") != want {
			t.Errorf("with contact %d it is %s, and safe: %v", contact, state, !want)
		}
	}
}

// Bug XS4. Side a has heard nothing for two graces, and b's last report says that they are linked.
func TestADeadHostIsPagedForThoughElectionsKeepItAlive(t *testing.T) {
	for reported, want := range map[int64]Condition{1: Stuck, 3: CatchingUp} {
		f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
		f.change("h0", func(h *Host, c *Copy) { h.Reported, c.Peer, c.LongApart, c.Overdue = 2, Unheard, true, true })
		f.change("h1", func(h *Host, _ *Copy) { h.Reported, h.Back = reported, true })
		if got := f.Plan(time.Unix(1_800_000_000, 0)).Pairs["p"]; got != want {
			t.Errorf("with b's report from revision %d the pair is %s", reported, got)
		}
	}
}

// Bug OG10.
func TestASideIsNotStoppedBesideOneThatHasItsAilmentAndAnother(t *testing.T) {
	f, now := linkedPair([2]Ailment{Full, Full}, [2]bool{}, Safe), time.Unix(1_800_000_000, 0)
	f.change("h1", func(_ *Host, c *Copy) { c.SetAilments(map[Ailment]bool{Full: true, Unroutable: true}) })
	if len(f.AgainstStop("h0", now)) == 0 || f.MayRestart("p", f.Hosts["h0"].Report.Copies["p"], now) {
		t.Error("the only side that routers reach may go")
	}
	if reasons := f.AgainstStop("h1", now); len(reasons) > 0 {
		t.Errorf("the other may not: %q", reasons)
	}
}

// Bug HL8.
func TestASideIsNotStoppedWhileItsStandInIsAway(t *testing.T) {
	for _, lost := range []bool{false, true} {
		f := linkedPair([2]Ailment{}, [2]bool{}, Safe)
		f.change("h2", func(h *Host, _ *Copy) { h.Pulse, h.Wish.Lost = Away, lost })
		if reasons := f.AgainstStop("h0", time.Unix(1_800_000_000, 0)); (len(reasons) == 0) != lost {
			t.Errorf("lost: %v: %q", lost, reasons)
		}
	}
}

// Bug K243.
func TestANewPairThatCannotStartIsNotSaidToHaveNoSurvivor(t *testing.T) {
	f := linkedPair([2]Ailment{}, [2]bool{}, Apart)
	f.changePair(func(p *Pair) { p.Entry.Pair, p.Entry.Seats = 0, [2]seating.Seat{{Host: "h0"}, {Host: "h1"}} })
	for _, host := range []string{"h0", "h1"} {
		f.change(host, func(_ *Host, c *Copy) { *c = Copy{Side: c.Side, State: Dead, Trouble: "no certificate"} })
	}
	if pages := f.Plan(time.Unix(1_800_000_000, 0)).Pages; len(pages) != 1 || pages[0].Cause != Failing {
		t.Errorf("%v", pages)
	}
}
