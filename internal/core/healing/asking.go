package healing

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// These answer an operator's questions, before a wish is stored.

// AgainstStop returns why a host should not be stopped now, in the order of the pairs' names. It is empty if no user would notice,
// and no pair would have fewer copies on disk than two, or be healed later.
func (f Fleet) AgainstStop(host string, now time.Time) (reasons []string) {
	p := f.planner(now)
	for _, name := range slices.Sorted(maps.Keys(f.Pairs)) {
		if o := f.Pairs[name].Order; o.Entrusts(host) || o.LodgesAt(host) {
			if why := p.examine(f.Pairs[name]).againstStop(host); why != "" {
				reasons = append(reasons, "pair "+name+": "+why)
			}
		}
	}
	return reasons
}

func (c *patient) againstStop(host string) string {
	s := slices.Index(c.Order.Hosts[:], host)
	if a, b := c.sides[mailbox.A], c.sides[mailbox.B]; s < 0 {
		switch lodges := c.Order.LodgesAt(host); {
		case c.Order.Seed.Host == host && (!c.isSafe() || c.Order.Seed.Retire != 0):
			return "it is waiting for the seed on this host"
		case lodges && a.up != b.up:
			return "a side is away, and this host stands in for it"
		case lodges && c.isUnread() && c.p.Hosts[host].Pulse == Alive:
			return "it has yet to read what this host keeps for it"
		case lodges && a.up && c.isOnOneDisk():
			return "its sides are apart or behind, and this host stands in for them"
		case c.Order.StandIn == host && (c.sides[mailbox.A].host.IsStopping(c.p.now) || c.sides[mailbox.B].host.IsStopping(c.p.now)):
			return "a side's host is being stopped, and this host stands in for it"
		}
		return ""
	}
	own, other := c.sides[s], c.sides[1-s]
	switch {
	case other.host.IsStopping(c.p.now):
		return "its other side is on " + other.host.Name + ", which is being stopped"
	case !c.survives(mailbox.Side(1 - s)):
		return "its other side, on " + c.Order.Hosts[1-s] + ", can't serve alone"
	case c.Order.Seed.Retire != 0:
		return "a side is retiring"
	case (own.up || other.copy.Peer >= CopyOnly || c.Entry.Awaits(mailbox.Side(s))) && !c.isSafe():
		return "some of its mail is on one disk only"
	case own.up && c.needs(mailbox.Side(s)) != "":
		return c.needs(mailbox.Side(s))
	case own.up && c.p.Hosts[c.Order.StandIn].IsStopping(c.p.now):
		return "its stand-in is on " + c.Order.StandIn + ", which is being stopped"
	case own.up && c.Order.StandIn != "" && c.p.Hosts[c.Order.StandIn].Pulse != Alive && !c.p.HasGivenUp(c.Order.StandIn):
		return "its stand-in is on " + c.Order.StandIn + ", which is away: bring that back, or run `twinbox host lost` for it"
	}
	return ""
}

// CheckMove says why a side can't go to a host, or with "" to any. A host that is only busy or away will do.
func (f Fleet) CheckMove(pair string, s mailbox.Side, to string, now time.Time) error {
	p := f.planner(now)
	c := p.examine(f.Pairs[pair])
	c.Move = Move{Machine: c.Entry.Seats[s].Machine, To: to}
	_, known := f.Hosts[c.Order.Hosts[s.Peer()]]
	if c.Move.Machine == 0 || !known {
		return fmt.Errorf("pair %s has a vacant seat: wait until it has two sides", pair)
	}
	if seed := c.Order.Seed; seed.Host != "" && seed.Side == s && (to == "" || to == seed.Host) {
		return nil
	}
	if host, waits := p.place(c, s, to, !c.sides[s].absent); host != "" || waits {
		return nil
	}
	const needs = "have room, have no copy of the pair, not be draining or in trouble, and be in another site than the pair's other side"
	if to != "" {
		return fmt.Errorf("%s can't take side %v of pair %s: a host must %s", to, s, pair, needs)
	}
	return fmt.Errorf("no host can take side %v of pair %s: one must %s", s, pair, needs)
}

// Duties counts the pairs whose orders name a host in any way.
func (f Fleet) Duties(host string) (n int) {
	for _, p := range f.Pairs {
		if p.Order.Entrusts(host) || p.Order.LodgesAt(host) {
			n++
		}
	}
	return n
}

// Runs reports whether the host's agent and all its running sides and seeds have a version, and the latest settings.
func (h Host) Runs(version string) bool {
	for _, c := range h.Report.Copies {
		if c.State == Stopped || c.State == Running && (c.Version != version || c.Stale) || c.State.IsSeed() && c.Version != "" && c.Version != version {
			return false
		}
	}
	return h.Pulse == Alive && h.Report.Version == version
}

// Unconfirmed returns the sides on lost hosts that would have to confirm their pair's record after a restore, by pair.
// It has only those whose other side runs with every account, and of which no host has a later term: an emptied disk's witness can't write that back.
func (f Fleet) Unconfirmed(now time.Time) map[string]mailbox.Side {
	p, sides := f.planner(now), map[string]mailbox.Side{}
	for name, pair := range f.Pairs {
		c := p.examine(pair)
		outdated := slices.ContainsFunc(p.loads.all, func(l *load) bool { return l.Report.Copies[name].Term > pair.Entry.Term })
		for s := range mailbox.Side(2) {
			if !outdated && !c.Entry.Settled() && f.Hosts[c.Entry.Seats[s].Host].isLost() && c.survives(s.Peer()) && c.Entry.Reported(s.Peer()) {
				sides[name] = s
			}
		}
	}
	return sides
}
