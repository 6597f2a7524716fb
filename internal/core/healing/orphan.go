package healing

import "slices"

// A seed that outlives its source may have the last copy of some mail. It goes only on that source's receipt, or a person's word.

// outlives reports whether a seed is of a disk that the pair no longer has.
func (c *patient) outlives(seed Copy) bool {
	seated := c.sides[seed.Side.Peer()].copy
	return seed.State.IsSeed() && seed.Born != 0 && seated.Born != 0 && seed.Born != seated.Born
}

func (seed Copy) isSeedOf(source Copy) bool {
	return seed.State.IsSeed() && source.State == Running && seed.Born != 0 && seed.Born == source.Born && seed.Side != source.Side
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
