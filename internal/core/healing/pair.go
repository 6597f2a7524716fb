package healing

import (
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
)

// patient is one pair, with what the hosts say of it.
type patient struct {
	Pair
	p     *planner
	sides [2]side
	bytes int64
}

type side struct {
	host Host
	copy Copy // the host's last word on it
	// up says that the seated machine runs, and absent that the directory has given it up. One that is neither may come back.
	up, absent bool
}

func (p *planner) examine(pair Pair) *patient {
	c := &patient{Pair: pair, p: p}
	for s := range mailbox.Side(2) {
		h, seat := p.Hosts[pair.Order.Hosts[s]], pair.Entry.Seats[s]
		own := h.Report.Copies[pair.Name]
		seated := own.State == Running && pair.Entry.Has(s, own.Machine)
		another := !seat.Vacant() && (own.State == None || own.State == Running && own.Machine != 0 && !seated)
		hung := own.Ails == Hung && own.Chronic && own.Peer < Linked
		c.sides[s] = side{host: h, copy: own, up: h.Pulse == Alive && seated && !own.Retired && !hung}
		c.sides[s].absent = p.isGone(h) || seated && own.Retired || seat.Vacant() && seat.Host != h.Name ||
			h.Pulse == Alive && !h.isExcused(p.now) && (own.State == Dead || another || hung)
		if !seat.Vacant() && seat.Host != "" && seat.Host != h.Name { // and reconcile can't follow
			c.sides[s].absent = p.Hosts[seat.Host].Pulse != Away
		}
		c.bytes = max(c.bytes, own.Bytes)
		if c.Entry.Reports[s] = (seating.Report{}); !h.Outdated {
			c.Entry.Reports[s] = seating.Report{Machine: own.Machine, Term: own.Term, Sound: own.Sound}
		}
	}
	return c
}

func (c *patient) isAbsent() bool { return c.sides[mailbox.A].absent || c.sides[mailbox.B].absent }

// survives reports whether the pair can go on from a side.
func (c *patient) survives(s mailbox.Side) bool { return c.sides[s].up && c.sides[s].copy.Sound }

func (c *patient) isSafe() bool {
	return c.survives(mailbox.A) && c.survives(mailbox.B) && c.sides[mailbox.A].copy.Peer == Safe && c.sides[mailbox.B].copy.Peer == Safe
}

// hasRetired reports whether a side's seated machine has, and its peer knows.
func (c *patient) hasRetired(s mailbox.Side) bool {
	own := c.sides[s].copy
	return c.sides[s.Peer()].copy.PeerRetired && (own.Retired && c.Entry.Has(s, own.Machine) || c.Entry.Has(s, c.Order.Seed.Retire))
}

// isAsked reports whether a person wants a side replaced.
func (c *patient) isAsked(s mailbox.Side) bool {
	seat := c.Entry.Seats[s]
	return c.sides[s].host.isLost() || c.Entry.Has(s, c.Move.Machine) || seat.Vacant() && seat.Host != c.Order.Hosts[s]
}

// isDown reports whether both the directory and the other side have given a side up. A person's word spares the grace, but not that.
func (c *patient) isDown(s mailbox.Side) bool {
	heard := c.sides[s.Peer()].copy.Peer
	if c.hasRetired(s) {
		return heard < CopyOnly
	}
	isAboutToTell := heard == Apart && c.sides[s].copy.Retired && !c.sides[s].host.isLost() // a successor that came first would cost UIDs
	return !isAboutToTell && c.sides[s].absent && (heard == Unheard || heard == Apart && c.isAsked(s))
}

// isBroken reports whether a side that is linked will never be a whole copy again, and its peer is one.
func (c *patient) isBroken(s mailbox.Side) bool {
	own, other := c.sides[s], c.sides[s.Peer()].copy
	return own.up && (own.copy.Broken || c.mustGo(s)) && !other.Broken && other.Peer >= Linked
}

// treat adds the pair's step and its page, if it needs either.
func (c *patient) treat() Condition {
	next := c.Order
	c.reconcile(&next)
	recalled := c.withKeeper()
	switch {
	case !next.Equal(c.Order):
		c.order(next, "follow the record")
		return CatchingUp
	case !recalled.Equal(c.Order):
		c.order(recalled, "read what the stand-in on "+recalled.LastStandIn+" has kept")
		return CatchingUp
	case c.Entry.Doubted && c.Entry.Settled():
		c.write(next, seating.ToBegin, c.confirmed(), "both sides have confirmed the record since the restore")
		return CatchingUp
	case c.Entry.Doubted, c.Entry.Term == 0:
		if c.isAbsent() || c.Entry.Awaits(mailbox.A) || c.Entry.Awaits(mailbox.B) { // a vacant seat never reports
			return c.page(Unsettled)
		}
		return Waiting
	case c.isSafe() && c.Entry.Gone != 0: // a link is not enough: until both have stored the jump, the other side must not make one too
		record := c.Entry.Record
		record.Gone = 0
		c.write(next, seating.ToRegister, record, "end the declaration, as the pair is safe")
		return CatchingUp
	case c.isSafe() && !c.isBroken(mailbox.A) && !c.isBroken(mailbox.B):
		return c.tend()
	}
	next.Drop = nil
	condition := c.heal(next)
	if len(c.Order.Drop) > 0 && !c.hasStep() {
		c.order(next, "keep the spare copies, as the pair is no longer safe")
	}
	return condition
}

// confirmed is the record with the declaration that the sides report. A restore may have lost that, or brought an earlier one back.
func (c *patient) confirmed() seating.Record {
	r := c.Entry.Record
	r.Gone = 0
	for s := range mailbox.Side(2) {
		if c.sides[s].copy.PeerGone {
			r.Gone = r.Seats[s.Peer()].Machine
		}
	}
	return r
}

// reconcile brings an order that a restore has set back up to the record. The pair can write that, so the host must say the same.
func (c *patient) reconcile(next *Order) {
	for s := range mailbox.Side(2) {
		seat := c.Entry.Seats[s]
		if h := c.p.Hosts[seat.Host]; seat.Host != next.Hosts[s] && h.Pulse == Alive && c.Entry.Has(s, h.Report.Copies[c.Name].Machine) {
			if next.Hosts[s] = seat.Host; next.Seed.Host == seat.Host {
				next.Seed = Seed{}
			}
		}
	}
}

// heal is for a pair that is not safe.
func (c *patient) heal(next Order) Condition {
	a, b := c.sides[mailbox.A], c.sides[mailbox.B]
	if !c.survives(mailbox.A) && !c.survives(mailbox.B) {
		switch {
		case c.Entry.Term == 1 && c.Entry.Pair == 0 && a.host.Pulse == Alive && b.host.Pulse == Alive && c.isAbsent(): // it has had no mail to survive
			c.page(Failing)
		case c.isAbsent(), a.host.Pulse == Silent && !a.host.isExcused(c.p.now), b.host.Pulse == Silent && !b.host.isExcused(c.p.now):
			c.page(NoSurvivor)
		case c.Entry.Pair == 0: // it has yet to have any mail
			return CatchingUp
		}
		return Down
	}
	for s := range mailbox.Side(2) {
		switch {
		case !c.survives(s.Peer()):
		case c.isDown(s), c.isBroken(s):
			return c.replace(s, next)
		case c.sides[s].absent && c.sides[s.Peer()].copy.Peer == Apart && next.Seed.Host == "":
			c.p.place(c, s, "", false) // the survivors' graces end a moment apart, and the first mustn't take the best host from a larger pair
		}
	}
	if next.Seed.Retire != 0 && !c.isSeeded() {
		next.Seed.Retire = 0
		c.order(next, "call the retirement off, as the seed is not ready")
	}
	switch {
	case a.host.Pulse != Alive || b.host.Pulse != Alive, c.isBelied(mailbox.A), c.isBelied(mailbox.B):
	case a.copy.LongApart && b.copy.LongApart:
		return c.page(Parted)
	case !a.up && a.copy.Trouble != "" && c.Entry.Awaits(mailbox.A), !b.up && b.copy.Trouble != "" && c.Entry.Awaits(mailbox.B):
		return c.page(Failing)
	case (a.up || c.isStarting(mailbox.A)) && (b.up || c.isStarting(mailbox.B)):
		if c.isAiling(Seed{}) {
			return c.page(Ailing)
		}
		return CatchingUp
	}
	if c.isOverdue() {
		return c.page(Overdue)
	}
	return Waiting
}

func (c *patient) isStarting(s mailbox.Side) bool {
	return c.Entry.Awaits(s) || c.sides[s].copy.State.IsSeed()
}

// replace is for a side that is down or broken, beside a survivor.
func (c *patient) replace(s mailbox.Side, next Order) Condition {
	if to := c.wanted(s); next.Seed.Side != s || !c.keepsSeed() || to != "" && to != next.Seed.Host && c.seedFails() {
		next.Seed = Seed{}
	}
	condition := Healing
	switch {
	case next.Seed.Host == "":
		host, waits := c.p.place(c, s, c.wanted(s), false)
		if host == "" && !waits && c.wanted(s) != "" {
			host, waits = c.p.place(c, s, "", false)
		}
		if host != "" {
			next.Seed = Seed{Host: host, Side: s}
		} else if !waits {
			condition = c.page(NoRoom)
		}
	case !c.isSeeded():
		if c.seedFails() {
			condition = c.page(Failing)
		} else if c.sides[s.Peer()].copy.Chronic {
			condition = c.page(Ailing)
		}
	case c.isBroken(s) && c.sides[s].copy.Trouble == "": // or else it has refused for the whole grace
		next.Seed.Retire = c.Entry.Seats[s].Machine
	case c.isRelapsing(s):
		condition = c.page(Relapsing)
	case c.seat(s, next):
		return Healing
	}
	switch {
	case c.declares(s):
		record := c.Entry.Record
		record.Gone = record.Seats[s].Machine
		c.write(next, seating.ToRegister, record, fmt.Sprintf("declare side %v on %s gone%s", s, next.Hosts[s], seeding(next.Seed, c.Order.Seed)))
	case next.Seed != c.Order.Seed:
		c.order(next, fmt.Sprintf("side %v on %s is down%s", s, next.Hosts[s], seeding(next.Seed, c.Order.Seed)))
	}
	return condition
}

func seeding(now, was Seed) string {
	switch {
	case now.Retire != 0 && was.Retire == 0:
		return ": retire it"
	case now.Host == was.Host && now.Side == was.Side:
		return ""
	case now.Host == "":
		return ": give up the seed on " + was.Host
	}
	return ": seed it on " + now.Host
}

// keepsSeed reports whether there is one, on a host that can still be expected to finish it.
func (c *patient) keepsSeed() bool {
	h, found := c.p.Hosts[c.Order.Seed.Host]
	seed := h.Report.Copies[c.Name]
	fits := seed.State == None || seed.State.IsSeed() && seed.Side == c.Order.Seed.Side // an agent may have acted on an earlier order
	return found && !h.isLost() && h.Pulse != Silent && !h.Wish.Drain && h.Report.Trouble == "" && fits
}

func (c *patient) seedFails() bool {
	return c.p.Hosts[c.Order.Seed.Host].Report.Copies[c.Name].Trouble != ""
}

func (c *patient) isSeeded() bool {
	h := c.p.Hosts[c.Order.Seed.Host]
	seed := h.Report.Copies[c.Name]
	return h.Pulse == Alive && seed.State == Seeded && seed.Side == c.Order.Seed.Side
}

// isRelapsing reports whether a seating would be the third in a day. Each costs UIDs, and something is killing the new sides.
func (c *patient) isRelapsing(s mailbox.Side) bool {
	return !c.isAsked(s) && !c.hasRetired(s) && c.p.now.Sub(c.Order.Healed[0]) < 24*time.Hour
}

// seat reports false while the survivor has yet to report the record.
func (c *patient) seat(s mailbox.Side, next Order) bool {
	record, err := c.Entry.Vacate(s, next.Seed.Host)
	if err != nil {
		return false
	}
	if !c.isAsked(s) && !c.hasRetired(s) {
		next.Healed = [2]time.Time{next.Healed[1], c.p.now}
	}
	what := fmt.Sprintf("seat side %v on %s, in place of %s", s, next.Seed.Host, next.Hosts[s])
	next.Unread = next.Unread || !c.hasRetired(s)
	next.Hosts[s], next.Seed = next.Seed.Host, Seed{}
	c.write(next, seating.ToBegin, record, what)
	return true
}

// declares reports whether the survivor should jump now, and read the stand-ins. That costs UIDs if the side comes back,
// so it is only for when users are missing mail, or a person knows.
func (c *patient) declares(s mailbox.Side) bool {
	own, other := c.sides[s], c.sides[s.Peer()].copy
	switch {
	case c.Entry.Gone != 0, c.Entry.Seats[s].Vacant(), other.PeerGone, other.PeerRetired, own.copy.PeerGone:
		return false
	case other.PeerWrites:
		return false
	}
	return other.Lacks || own.host.isLost()
}

// wanted returns the host that the operator has named for a side, or "".
func (c *patient) wanted(s mailbox.Side) string {
	if c.Entry.Has(s, c.Move.Machine) {
		return c.Move.To
	}
	return ""
}

// leaves reports whether a side that is well should go to another host.
func (c *patient) leaves(s mailbox.Side) bool {
	return c.sides[s].host.Wish.Drain || c.Entry.Has(s, c.Move.Machine)
}

// sharesSite is so after a site was lost, or full.
func (c *patient) sharesSite() bool {
	return c.sides[mailbox.A].host.Report.Site == c.sides[mailbox.B].host.Report.Site
}

// tend is for a pair that is safe: planned moves, and tidying.
func (c *patient) tend() Condition {
	next, what := c.Order, "tidy up"
	if seed := next.Seed; seed.Host != "" && (!c.keepsSeed() || !c.isWorthMoving(seed) || !c.mayLeave(seed.Side) && c.leaves(seed.Side.Peer())) {
		next.Seed, what = Seed{}, "give up the seed on "+seed.Host
	}
	for s := range mailbox.Side(2) {
		if next.Seed.Host == "" && c.Order.Seed.Host == "" && c.mayLeave(s) && (c.leaves(s) || c.sharesSite() && c.p.loads.sites > 1) {
			if host, _ := c.p.place(c, s, c.wanted(s), true); host != "" {
				next.Seed, what = Seed{Host: host, Side: s}, fmt.Sprintf("move side %v from %s: seed it on %s", s, next.Hosts[s], host)
			}
		}
	}
	if s := next.Seed.Side; next.Seed.Host != "" && next.Seed == c.Order.Seed {
		next.Seed.Retire = 0
		if c.isSeeded() && c.mayLeave(s) && !c.sides[s.Peer()].host.IsStopping(c.p.now) && !c.p.Hosts[next.Seed.Host].IsStopping(c.p.now) {
			next.Seed.Retire = c.Entry.Seats[s].Machine
		}
		if next.Seed.Retire != 0 && c.Order.Seed.Retire == 0 {
			what = fmt.Sprintf("retire side %v on %s", s, next.Hosts[s])
		}
	}
	next.Drop = slices.DeleteFunc(slices.Clone(c.p.spares[c.Name]), next.Entrusts)
	next.Drop = c.withoutOrphans(next.Drop)
	next.Former = c.formerHosts(next)
	c.tendStandIn(&next)
	if !next.Equal(c.Order) {
		c.order(next, what)
	}
	if c.isAiling(next.Seed) {
		return c.page(Ailing)
	}
	if next.Seed.Host != "" || c.leaves(mailbox.A) || c.leaves(mailbox.B) {
		return Moving
	}
	return Whole
}

func (c *patient) isWorthMoving(seed Seed) bool {
	if to := c.wanted(seed.Side); to != "" {
		return to == seed.Host
	}
	return c.leaves(seed.Side) || c.sharesSite() && c.p.Hosts[seed.Host].Report.Site != c.sides[seed.Side].host.Report.Site
}

func (c *patient) order(next Order, what string) { c.write(next, seating.None, seating.Record{}, what) }

func (c *patient) write(next Order, duty seating.Duty, r seating.Record, what string) {
	next.Former, next.Told = c.formerHosts(next), c.told(next)
	c.p.Steps = append(c.p.Steps, Step{Pair: c.Name, What: what, Order: next, Duty: duty, Record: r})
}

func (c *patient) hasStep() bool {
	return len(c.p.Steps) > 0 && c.p.Steps[len(c.p.Steps)-1].Pair == c.Name
}

func (c *patient) page(cause Cause) Condition {
	c.p.Pages = append(c.p.Pages, Page{cause, c.Name})
	return Stuck
}
