package protocol

// A call that has to wait sleeps, as thousands that looked again and again would starve the catch-up that they wait for.
// Three things wake it, and the simulator checks that they are enough:
//
//   - Its account: a step after which Wakes holds or, for Confirm, the peer's next word of the account.
//   - The side: a change that concerns every account, for which Side.Stirred is called, or one of the Disk.
//   - The time that LookAgain or Confirm has named.

// outlook is what all waiting calls depend on.
type outlook struct {
	contact                     contact
	link                        uint64
	alone, through, peerThrough bool
	roll                        uint32
}

func (s *Side) outlook() outlook {
	return outlook{s.contact, s.link.id, s.alone, s.link.through, s.link.peerThrough, s.link.roll.end}
}

// LookAgain returns when a call that Admit has turned away must ask again, unless it is woken before. That may be never.
func (c *Call) LookAgain() Moment { return c.again }

// Wakes reports, at the end of a step, whether a call that Admit has turned away must ask again now.
func (a *Account) Wakes(c *Call) bool {
	return a.way(c) != waiting || a.nextLook(c) < c.again || !c.listens && a.place.silenceHelps(c)
}

// nextLook returns the earliest moment at which time alone could admit a call, or give press something to do.
func (a *Account) nextLook(c *Call) Moment {
	p := &a.place
	switch {
	case p.link == 0 && a.Ledger.Refilling:
		return p.now + a.side.Interval() // for LookForRefill
	case p.link == 0 && a.overLimit(c):
		return c.overrun.givesUp
	case p.link == 0:
		return p.free
	case p.aside:
		return p.retry
	case !p.word.entitled(c) && p.word.use.ours < awaited: // it has been given up
		return p.now
	case !p.leased, !p.word.entitled(c):
		return never
	case (!a.urgent || a.mustTellClientWaits(c)) && !a.wayOnLink(c).needsNoJoin(): // a new sitting, which has yet to hear that a client waits
		return p.now
	case a.promoting:
		return p.now + a.side.Interval() // for worthWaiting
	case p.role == Unelected:
		return a.hurryAt(c)
	case !a.Trusted(), !c.known, a.received < c.asked.peer:
		return never
	case p.role == Following:
		return a.nextAskForLead(c)
	case p.now >= a.deadline(c): // something else is in the way
		return never
	}
	return min(a.deadline(c), p.now+p.patience) // a debt may arise at any moment
}

func (a *Account) nextAskForLead(c *Call) Moment {
	p := &a.place
	switch handedIn := a.handedIn(c.asked.own); {
	case !handedIn && a.durable < c.asked.own: // only a step notices our disk's sync
		return p.now + a.side.Glance()
	case !handedIn:
		return never
	case c.owedSince == 0, c.Need.installs() && a.phase == current && !p.takes:
		return p.now
	case p.takes:
		return never
	}
	if due := max(p.turn, c.owedSince) + p.patience; due > p.now {
		return due
	}
	return p.now + p.patience // the leader's turn has yet to begin
}
