package protocol

// A connection that is reset takes back nothing that was said on it. The peer still counts the lease that it gave, and it
// answers for nothing that we have no notice of until that has run out. So a side keeps both, and goes on showing what it
// would have shown on a link that was only silent. The lease ends with a goodbye, and with the next link, as the peer then forgets it.

// aftermath is what a side knows of a link that has ended. It lasts, and so do the seats, until the next begins or the side is alone.
type aftermath struct {
	link                 uint64 // its id, or 0
	through, peerThrough bool
}

// keepAftermath comes just before the link is forgotten.
func (s *Side) keepAftermath() {
	if s.contact != linked {
		s.unseat()
		return
	}
	s.after = aftermath{s.link.id, s.link.through, s.link.peerThrough}
	for i := range s.tables {
		s.tables[i].aside = nil
	}
}

// reached is how far an account has got on a link. Unlike its session, it outlasts that.
type reached struct {
	received      uint64
	settled, torn bool
}

// note ends each step.
func (r *reached) note(a *Account) {
	if a.place.link != 0 && a.spoken && a.place.role != Unelected {
		*r = reached{max(r.received, a.received), r.settled || a.settled, a.torn}
	}
}

// word is what the peer has said of an account, on the link or on one whose aftermath lasts.
type word struct {
	link   uint64 // 0 if there is neither
	leased bool
	// told says that the peer has no change from before the link that we lack.
	told bool
	// recent says that it was surely not alone a lease ago.
	recent            bool
	noticed, steering uint64
	reached

	// See solo.go for these.
	use      use
	joined   bool // neither side is still alone in the account
	parted   bool
	binding  uint64
	soloFrom Moment
}

// wordOf needs the lock of t's table. t may be nil.
func (s *Side) wordOf(name string, t *seat, now Moment) word {
	from := s.after
	if s.contact == linked {
		from = aftermath{s.link.id, s.link.through, s.link.peerThrough}
	}
	if from.link == 0 {
		return word{}
	}
	w := word{link: from.link, leased: now < s.held, told: from.peerThrough, recent: now < s.vouched+s.Lease}
	w.use, w.joined, w.soloFrom = s.Interests.of(name), from.through && from.peerThrough, s.soloFrom()
	if t != nil {
		w.joined, w.parted, w.binding = w.joined && t.attempt == 0 || t.reached.settled, t.parted, t.late.binding(t, s.answered)
		w.told = w.told && t.attempt == 0 || t.reached.settled
		w.noticed, w.steering, w.reached = t.noticed, t.steering, t.reached
	}
	return w
}

// recalls reports whether a call may go on with no link, as nothing that it sees can have changed on the peer.
func (w *word) recalls(a *Account, c *Call) bool {
	if a.place.link != 0 || !w.leased || !w.told || w.received < w.noticed || a.Ledger.Refilling || !w.entitled(c) {
		return false
	}
	return c.Need == ToLearn || c.Need == ToLook && a.clean() && !w.torn
}
