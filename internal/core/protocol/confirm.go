package protocol

// The second half of a call: when its client may be answered.

// Outcome is what Confirm says.
type Outcome uint8

// The outcomes.
const (
	Wait   Outcome = iota
	Answer         // the client may be told
	Again          // what the work saw may never be shown: admit the call again
)

// Confirm is for a call whose step is durable. With Wait it says when to ask again, unless the call is woken before.
func (s *Side) Confirm(c *Call, now Moment) (Outcome, Moment) {
	defer s.lockAndLook(s.tableOf(c.name), now).Unlock()
	if c.synced == 0 {
		c.synced = now
	}
	outcome, again := s.confirm(c, now)
	if outcome == Wait && (c.isMail() || s.hasSoleUse(c)) {
		again = min(again, s.listenOut(now))
	}
	return outcome, again
}

func (s *Side) confirm(c *Call, now Moment) (Outcome, Moment) {
	slip := c.slip.standing()
	if slip == slipReceipted { // whatever has become of the link since
		c.stored = true
		return Answer, 0
	}
	t := s.find(c.name)
	leased := c.way == agreed || c.way == ahead || c.way == glancing
	if leased && (!s.on(c.link) || c.seat != nil && t != c.seat) {
		return Again, 0
	}
	if c.way == recalled && s.after.link != c.word {
		return Again, 0
	}
	if c.round != 0 {
		switch overdue := s.overdue(t, never); {
		case t.term != c.term:
			return Again, 0
		case t.acked >= c.round:
			c.round = 0
		case now >= overdue, s.spares(c, now):
			c.impatient = true
			return Again, 0
		default:
			return Wait, min(overdue, now+s.patience()) // the verdict may have yet to leave
		}
	}
	// A view that goes ahead has done its waiting. A delivery, or a change that is agreed, waits for the peer's disk.
	waitsForPeer := (c.onBoth || slip == slipPending) && !c.Marked() && s.on(c.link)
	peerOwes := t != nil && t.fresh < c.own
	if overdue := s.givesUp(c, t); waitsForPeer && peerOwes && now < overdue && !s.spares(c, now) {
		return Wait, overdue
	}
	if limit := c.synced + s.patience(); slip == slipPending && c.slip.unheard.Load() && s.on(c.link) && now < limit && !s.spares(c, now) {
		s.warned(c, now) // so that the notice shares that round trip
		return Wait, limit
	}
	// A notice now would make the peer's readers wait for our disk.
	if s.contact.open() && t != nil && t.inOrder < c.own && c.own <= t.left {
		return Wait, now + s.Glance()
	}
	// The lease is checked last: this process may have been paused at any point before.
	if !s.warned(c, now) || leased && now >= s.held {
		if lapses := min(c.lapses, s.given); now < lapses {
			return Wait, lapses
		}
		return Wait, never
	}
	if c.way == recalled && now >= s.held || c.way == solo && !s.stillSolo(c, now) {
		return Again, 0
	}
	if c.Need == ToLook {
		c.noteShown()
		c.changed = 0
	}
	c.stored = c.own == 0 || t != nil && t.safe >= c.own
	return Answer, 0
}

// warned reports whether the peer can't show the account without our log up to the call's position.
// It has stored that, or has notice of it, or its lease has run out. No later lease can overtake the notice.
func (s *Side) warned(c *Call, now Moment) bool {
	if c.own == 0 {
		return true
	}
	if c.lapses == 0 {
		c.lapses = max(s.given, 1)
	}
	if s.contact == linked {
		t := s.seat(c.name)
		if max(t.facts, t.receipts) >= c.own {
			return true
		}
		switch notice := noticeFor(c); {
		case t.warned >= c.own:
		case !c.isMail() || !s.Interests.on || !s.spares(c, now):
			t.warned = c.own
			s.link.send(notice)
		case t.hinted < c.own:
			t.hinted, notice.Late = c.own, true
			s.link.send(notice)
		}
	}
	return now >= min(c.lapses, s.given) || s.spares(c, now)
}
