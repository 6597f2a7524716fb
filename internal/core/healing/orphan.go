package healing

import (
	"maps"
	"slices"
	"strings"
)

// A seed that outlives its source may have the last copy of some mail. It goes only on that source's receipt, or a person's word.

// outlives reports whether a seed is of a disk that the pair no longer has.
func (c *patient) outlives(seed Copy) bool {
	seated := c.sides[seed.Side.Peer()].copy
	return seed.isOnlySeed() && seed.Born != 0 && seated.Born != 0 && seed.Born != seated.Born
}

// isOnlySeed also holds for one that was started as a side, and never took its seat.
func (seed Copy) isOnlySeed() bool { return seed.State.IsSeed() || seed.Unused && seed.Unmet }

func (seed Copy) isSeedOf(source Copy) bool {
	return seed.isOnlySeed() && source.State == Running && seed.Born != 0 && seed.Born == source.Born && seed.Side != source.Side
}

// find returns the first copy of a pair that passes a test, on a host that is alive.
func (f Fleet) find(pair string, test func(Copy) bool) (_ Copy, found bool) {
	for _, h := range f.Hosts {
		if c := h.Report.Copies[pair]; h.Pulse == Alive && test(c) {
			return c, true
		}
	}
	return Copy{}, false
}

// withoutOrphans takes such seeds out of the spare copies. It pages, unless their sources are back to hand over.
func (c *patient) withoutOrphans(spares []string) []string {
	pages := false
	spares = slices.DeleteFunc(spares, func(host string) bool {
		seed := c.p.Hosts[host].Report.Copies[c.Name]
		if !c.outlives(seed) || c.discards(host) {
			return false
		}
		source, isBack := c.p.find(c.Name, seed.isSeedOf)
		pages = pages || !isBack
		return !source.MayWipe
	})
	if pages {
		c.page(SeedKept)
	}
	return spares
}

// Unclaimed names the places that may have changes which a pair lacks, and of which its sides know nothing.
func (f Fleet) Unclaimed(pair string) (places []string) {
	p, isHosted := f.Pairs[pair]
	if !isHosted {
		return nil
	}
	c := (&planner{Fleet: f}).examine(p)
	if p.Order.Unread && !c.hasFollowed() && c.isSafe() {
		places = append(places, "a side has yet to hear of the stand-in on "+strings.TrimSuffix(p.Order.StandIn+" or "+p.Order.LastStandIn, " or ")+", which may have a lost disk's changes: see `twinbox host list`")
	}
	for _, name := range slices.Sorted(maps.Keys(f.Hosts)) {
		h := f.Hosts[name]
		if h.keepsUnasked(p) {
			places = append(places, "a former stand-in on "+name+" has streams that the sides have yet to read: see `twinbox fleet plan`")
		}
		if h.Pulse == Alive && slices.Contains(h.Report.Locked, pair) {
			places = append(places, "a former stand-in on "+name+" has streams that the pair's present key can't open. If a side was lost with that host, its last changes may be missing. "+
				"To end this, delete stand-in/own/"+pair+" in that host's state")
		}
		switch left := h.Report.Copies[pair]; {
		case left.State == None, p.Order.Entrusts(name), h.Pulse != Alive, left.MayWipe:
		case left.Lends:
			places = append(places, "a former machine on "+name+" has changes in the folder beside its witness, which the pair has yet to take: see docs/runbook/lose-a-host.md if this lasts")
		case p.discards(name):
		case left.Owes:
			places = append(places, "a former machine on "+name+" has not handed over, and its witness knows of changes that the pair may lack. "+
				"Unless a stand-in had those, its data folder has the only copy: see docs/runbook/lose-a-host.md before you run `twinbox side discard`")
		case c.outlives(left):
			places = append(places, "a seed on "+name+" is of a disk that the pair has lost since: restore from it, or run `twinbox side discard`")
		}
	}
	return places
}
