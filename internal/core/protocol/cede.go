package protocol

// A bid has to be read from disk, and the other side's clients wait for it. But once both sides are through their queues, an account that has
// had no bid has nothing queued and no live mark. So a side whose bid is late can cede the lead from memory, and its bid then loses.
// The other is a leader that has yet to join, like any: it shows its own view under its mark, once its notice has been received.

// ballot is how far a side has got in an account's election.
//
//	undecided -> ceded    the peer has asked it to hurry
//	either    -> hasBid   its bid is made
//	hasBid    -> granted  the peer has ceded
//	granted   -> hasBid   the peer's bid has come
type ballot uint8

const (
	undecided ballot = iota
	hasBid
	ceded
	granted // it leads, and can't yield before it has the peer's bid
)

// hurryAt returns when a call that waits for the peer's bid should ask for the lead instead. That may be never.
func (a *Account) hurryAt(c *Call) Moment {
	p := &a.place
	awaitsBid := p.role == Unelected && a.ours != nil && !a.hurried
	mayBeCeded := p.peerThrough && a.bothSound()
	if !awaitsBid || !mayBeCeded || a.ours.Old { // the peer would take us for stale until we spoke, which a leader needn't
		return never
	}
	return c.began + p.patience
}

func (a *Account) hurry(c *Call) {
	if a.place.now < a.hurryAt(c) {
		return
	}
	a.hurried = true
	a.atSeat(func(s *Side, t *seat) { s.link.send(&Signal{Kind: Hurry, Account: a.name, Attempt: t.attempt}) })
}

// cede answers a Hurry, unless only the disk can tell who should lead.
func (s *Side) cede(t *seat) {
	current := s.link.through && s.link.peerThrough && !s.alone
	if current && t.attempt == 0 && t.ballot == undecided {
		t.ballot = ceded
		s.link.send(&Signal{Kind: Cede, Account: t.name})
	}
}

// hearCede reports whether that has given us the lead. The peer's bid may have overtaken it.
func (t *seat) hearCede() bool {
	if t.role != Unelected {
		return false
	}
	t.role, t.ballot = Leading, granted
	return true
}
