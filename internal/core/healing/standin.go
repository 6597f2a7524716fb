package healing

import (
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// LodgesAt reports whether a host's stand-in must admit the pair.
func (o Order) LodgesAt(host string) bool {
	return host != "" && (o.StandIn == host || o.LastStandIn == host)
}

// hasFollowed reports whether both sides use the order's stand-in, and read its last.
func (c *patient) hasFollowed() bool {
	return !slices.ContainsFunc(c.sides[:], func(s side) bool {
		return s.copy.StandIn != c.Order.StandIn || c.Order.LastStandIn != "" && s.copy.LastStandIn != c.Order.LastStandIn && s.host.Report.Run != ""
	})
}

// keepsUnasked reports whether a host has streams of a pair, of which its order doesn't know: that has been restored, or has given the host up.
func (h Host) keepsUnasked(p Pair) bool {
	return h.Pulse == Alive && slices.Contains(h.Report.Keeps, p.Name) && !p.Order.LodgesAt(h.Name)
}

// withKeeper returns the order by which the sides read such a host, as their last stand-in, once they have no other.
func (c *patient) withKeeper() Order {
	next := c.Order
	for _, l := range c.p.keepers[c.Name] {
		if next.LastStandIn == "" && l.keepsUnasked(c.Pair) {
			next.LastStandIn, next.Unread = l.Name, true
		}
	}
	return next
}

// MustRead reports whether a side is to go on reading a stand-in that it has had, though its order doesn't name that.
func (f Fleet) MustRead(pair string, own Copy, host string) bool {
	p, h := f.Pairs[pair], f.Hosts[host]
	if host == "" || p.Order.LodgesAt(host) || f.HasGivenUp(host) || h.Pulse == Alive && !h.keepsUnasked(p) {
		return false
	}
	return p.Entry.Doubted || own.Peer != Safe || own.Unread || p.Order.Unread && own.Unreached
}

// isUnread reports whether a stand-in may have the last copy of some change, though the pair is safe.
func (c *patient) isUnread() bool {
	a, b := c.sides[mailbox.A].copy, c.sides[mailbox.B].copy
	return a.Unread || b.Unread || c.Order.Unread && (a.Unreached || b.Unreached || !c.hasFollowed())
}

// hasStray reports whether a former machine may still be taking mail, and lodging it where it last knew.
func (c *patient) hasStray() bool {
	for _, l := range c.p.formers[c.Name] {
		if left := l.Report.Copies[c.Name]; !left.Retired && !left.MayWipe && !l.isLost() && (l.Pulse != Alive || left.State == Running) {
			return true
		}
	}
	return false
}

// holdsLast reports whether the last stand-in stays for such a machine. As that may be dead, it makes way for a change once nothing is lodged there.
func (c *patient) holdsLast() bool {
	last := c.p.Hosts[c.Order.LastStandIn]
	isInTheWay := last.Wish.Drain || c.mustChangeStandIn()
	return last.Pulse == Alive && c.hasStray() && (!isInTheWay || slices.Contains(last.Report.Lodging, c.Name))
}

func (c *patient) mustChangeStandIn() bool {
	h := c.p.Hosts[c.Order.StandIn]
	return c.p.isGone(h) || h.Wish.Drain || slices.Contains(c.Order.Hosts[:], c.Order.StandIn)
}

// tendStandIn is for a pair that is safe. Each side reads wherever the other may lodge: so the last stand-in stays until both have
// left it and emptied it, and no change begins before they have left. Only `host lost` gives up one that is unread.
func (c *patient) tendStandIn(next *Order) {
	isLeft := func(host string) bool {
		h, found := c.p.Hosts[host]
		return found && !h.isLost()
	}
	settled := c.hasFollowed() && !c.isUnread()
	isEmptied := !c.sides[mailbox.A].copy.Leaving && !c.sides[mailbox.B].copy.Leaving || c.p.Hosts[next.LastStandIn].Pulse != Alive
	next.Unread, settled = next.Unread && !settled, settled && !c.holdsLast()
	if !isLeft(next.LastStandIn) || settled && isEmptied && next.StandIn != "" {
		next.LastStandIn = ""
	}
	was := next.StandIn
	if !isLeft(was) || settled && c.mustChangeStandIn() {
		next.StandIn = c.p.loads.standIn(*next, c.p.now)
	}
	if next.StandIn != was && isLeft(was) {
		next.LastStandIn = was
	} else if next.StandIn == next.LastStandIn {
		next.LastStandIn = ""
	}
}

// CountsOn returns a pair for which a host's stand-in may have, or be about to get, the only other copy of some change, or "".
func (f Fleet) CountsOn(host string, now time.Time) (pair string) {
	p := f.planner(now)
	for name, one := range f.Pairs {
		if !one.Order.LodgesAt(host) || pair != "" && pair < name {
			continue
		}
		if c := p.examine(one); c.isOnOneDisk() || !c.hasFollowed() || c.isUnread() || c.holdsLast() {
			pair = name
		}
	}
	return pair
}
