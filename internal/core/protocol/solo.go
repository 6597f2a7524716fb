package protocol

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The peer's clients can't see an account that is in our sole use. So while the peer is silent, ours need not wait for its lease:
// a leader goes ahead with no receipt for its notice. But only the peer can give a side the lead, or make a round with it.
//
// So any other side *parts*: it ends the account's sitting, as if it had set that aside, and goes *solo*. It then shows its own view
// under its mark, as a leader that has yet to join, and its bid wins the next election. Nobody is alone, and the peer numbers nothing
// that a client sees, so nothing is promoted. With no link there is no sitting to end. See journal/who-uses-an-account.md.
//
// A change of a script, a name or a right still waits, as the peer's deliveries go by those.

// soloFrom returns when a side whose link has ended may go solo without a lease. It has then had its silence, and only the lease that it gave keeps it from being alone.
func (l *lease) soloFrom() Moment { return max(l.silent, l.rested+l.grace, l.listened()) }

// silenceAfterGoodbye returns when a goodbye completes the silence. A peer that can't hear us may have gone solo, and would not be
// alone yet. If we were, and a new link came just then, mail would be promoted that neither side need have shown apart.
func (s *Side) silenceAfterGoodbye(now Moment) Moment {
	if s.Interests.on && s.contact == linked && now >= s.silentFrom(now) {
		return now + s.Interval()
	}
	return now
}

// maySolo reports whether a call that the link can't serve may go solo.
func (p *Place) maySolo(a *Account, c *Call) bool {
	w := &p.word
	switch {
	case c.Need != ToLook && c.Need != ToChange && c.Need != ToDecide:
	case !w.use.sole() || !w.joined || p.aside:
	case !p.silent && !(w.parted && p.role == Unelected):
	case !w.leased && (p.link != 0 || p.now < w.soloFrom):
	case max(w.received, a.received) < w.awaited(p.silent):
	case a.Rules.NeedsPeer() || a.Ledger.Refilling || !a.bothSound() || c.overrun.folder != 0:
	default:
		return true
	}
	return false
}

// awaited returns how much of the peer's log a client must be shown.
func (w *word) awaited(silent bool) uint64 {
	if silent {
		return w.binding
	}
	return w.noticed
}

// mustPart reports whether a call that may go solo has to end the sitting first.
func (p *Place) mustPart() bool { return p.link != 0 && !(p.word.parted && p.role == Unelected) }

// partsBefore ends the sitting in place of taking a message, if that brings new mail without its body and our clients may go solo.
// They would list that mail, and a peer that can't hear us would never send the rest. It sends the records again in the next sitting,
// which takes them in any case. An account that no client is using is spared the new election.
func (p *Place) partsBefore(a *Account, m *Message) bool {
	sentAgain := p.word.parted && !a.settled
	return p.silent && p.link != 0 && !sentAgain && p.maySolo(a, &Call{Need: ToLook}) &&
		a.side.Interests.hasClient(a) && m.lacksBody(a.setting.Holds) && a.side.part(a)
}

func (m *Message) lacksBody(holds func(mailbox.ContentID) bool) bool {
	return holds != nil && slices.ContainsFunc(m.Bodies(false), func(id mailbox.ContentID) bool { return !holds(id) })
}

// part ends the sitting, and reports whether it still could. The next step, which is due at once, begins the new one.
func (s *Side) part(a *Account) (parted bool) {
	a.unfinished = true
	a.atSeat(func(_ *Side, old *seat) {
		if parted = s.Interests.of(a.name).sole(); !parted {
			return
		}
		s.link.send(&Signal{Kind: Part, Account: a.name, Attempt: old.attempt})
		t := s.reseat(old, old.attempt+1)
		t.parted, t.noticed, t.steering, t.late = true, old.noticed, old.steering, old.late
		t.reached = reached{received: max(old.reached.received, a.received), settled: true}
	})
	return parted
}

// stillSolo reports whether a call that went solo may be answered. It needs its table's lock.
func (s *Side) stillSolo(c *Call, now Moment) bool {
	if s.contact == linked {
		return s.link.id == c.word && now < s.held
	}
	return s.after.link == c.word && (now < s.held || now >= s.soloFrom())
}

// lateNotices are those of mail that the peer has acknowledged with no receipt, as it found us silent. If we find it silent
// too, our clients need not wait for that mail, until the next lease comes.
type lateNotices struct {
	before uint64 // what the others have named
	since  Moment // when the first came; or 0
}

func (n *lateNotices) hear(t *seat, g *Signal, now, granted Moment) {
	switch {
	case !g.Late:
		n.before = max(n.before, g.Position)
	case n.since <= granted:
		n.before, n.since = t.noticed, now
	}
}

// binding returns how much of the peer's log must be shown even in a silence.
func (n *lateNotices) binding(t *seat, granted Moment) uint64 {
	if n.since > granted {
		return max(n.before, t.steering)
	}
	return t.noticed
}

// hasSoleUse reports whether a client's call is of an account that the peer's clients can't see. It needs its table's lock.
func (s *Side) hasSoleUse(c *Call) bool {
	sameLink := c.word != 0 && (s.after.link == c.word || s.contact == linked && s.link.id == c.word)
	return c.showsOrChanges() && !c.Need.installs() && sameLink && s.Interests.of(c.name).sole()
}
