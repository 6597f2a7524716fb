package protocol

import (
	"maps"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/merge"
)

// Role is what a side does for an account on a link.
//
//	Unelected -> Leading or Following  both bids are known
//	Leading   -> Following             the follower has asked, and our mark is not live
//	Following -> Leading               the leader has yielded
//	any       -> Unelected             the link ends, or the account is set aside
type Role uint8

// The roles.
const (
	Unelected Role = iota
	Leading        // it issues the numbers
	Following      // it shows only verdicts that it has stored
)

// seat is an account's place in the link's table. It is kept apart from the account for two reasons: an account that is dropped
// from memory must not forget it, and notices and hand-overs must not wait for an account's lock. Its table's lock guards it.
// A new field needs its place in rest.go.
type seat struct {
	name     string
	attempt  uint64
	retry    Moment // if it is set aside, until when
	together bool   // see Side.alone
	parted   bool   // we have begun this attempt by going solo

	heard, sent sequence // the peer's messages, and ours
	// How much of our log has left, and how much of that the peer can take. The rest is behind a message that waits for our disk.
	left, inOrder uint64

	ballot ballot

	role Role
	term uint64
	// Our mark, and how much of it the peer has absorbed. A leader yields only if that is all of it.
	mark, absorbed uint64
	takes          bool     // the follower has asked for the lead: we have, or the peer has
	decided        decision // see decide.go
	handOver       handOver

	noticed          uint64 // of the peer's log: what it may have answered its clients for
	steering         uint64 // the last line of those that may steer mail
	warned, receipts uint64 // of our log: what our notices have named, and what the peer has noted
	hinted           uint64 // likewise, our late notices
	late             lateNotices

	facts, fresh uint64 // see Holding; as the peer last said
	safe         uint64 // up to here it has said that it has every body too, the backlog's included
	owed         []debt // for our changes, in order
	verdict      debt   // the one that has left and is not acknowledged; position is its round
	parts        lap    // of the next verdict
	acked        uint64 // the last round that was, in this term
	// turn is since when the leader has had all that it needs from us for a verdict: our report, and our last acknowledgement.
	turn Moment

	// These two are under the account's lock, and not the table's.
	kept    kept
	reached reached
}

// sequence puts messages back in order.
type sequence struct {
	last  uint64              // the Number up to which all have passed
	early map[uint64]*Message // those that have overtaken one
}

// pass calls next with each message that m brings into order, itself first.
func (q *sequence) pass(m *Message, next func(*Message)) {
	if m.Number <= q.last {
		return
	}
	if m.Number > q.last+1 {
		if q.early == nil {
			q.early = map[uint64]*Message{}
		}
		q.early[m.Number] = m
		return
	}
	for ; m != nil; m = q.early[q.last+1] {
		q.last++
		delete(q.early, q.last)
		next(m)
	}
	if len(q.early) == 0 {
		q.early = nil
	}
}

// debt is something that we have sent, and the peer has yet to confirm.
type debt struct {
	position uint64
	since    Moment
	counted  bool // among the link's debts
}

// lap times the peer over the parts of a verdict. They are one debt, or the leader's clients would wait for all of them.
// But it stands still while the peer has answered all that have left, as the next is then waiting for our own disk.
type lap struct {
	last  uint64        // the Number of the last part that has left, or 0 while it stands still
	taken time.Duration // by the peer, until it last stood still
}

// seat returns an account's seat on the link.
func (s *Side) seat(name string) *seat {
	t := s.find(name)
	if t == nil {
		t = &seat{name: name}
		put(&s.tableOf(name).seats, name, t)
	}
	return t
}

// hearOfAccount reports whether the account's role has changed.
func (s *Side) hearOfAccount(now Moment, g *Signal) bool {
	if g.Kind == Interest || g.Kind == Heeded || g.Kind == Disuse {
		return s.Interests.hear(now, g)
	}
	t := s.seat(g.Account)
	switch {
	case g.Kind == Notice: // it outlives terms and attempts
		t.late.hear(t, g, now, s.answered)
		t.noticed, t.steering = max(t.noticed, g.Position), max(t.steering, steeringUpTo(g.Position, g.AfterSteering))
		if !g.Late {
			s.link.send(&Signal{Kind: Receipt, Account: t.name, Position: g.Position})
		}
	case g.Kind == Receipt:
		t.receipts = max(t.receipts, g.Position)
		s.link.hearing.noteAnswer(now)
	case g.Attempt < t.attempt:
	case g.Kind == Aside:
		s.setAside(t, g.Attempt+1).retry = now + s.asideTime()
		return true
	case g.Kind == Part:
		s.reseat(t, g.Attempt+1)
		return true
	case g.Attempt > t.attempt: // its bid is on its way, so it has no role to give or take
	case g.Kind == Hurry:
		s.cede(t)
	case g.Kind == Cede:
		return t.hearCede()
	case g.Kind == Take && g.Term == t.term:
		t.takes, t.absorbed = true, max(t.absorbed, g.Position)
		return s.yield(t)
	case g.Kind == Yield && g.Term > t.term:
		s.newTerm(t, Leading)
		if g.NamesDecision {
			t.handOver = handOver{t.term, decision{g.Position, g.Taken}}
		}
		return true
	}
	return false
}

// yield gives up the lead, if the follower has asked and may have it. With our mark live, both sides' numbers
// would have been shown. So the request stands until the follower has stored the verdict that has ours.
func (s *Side) yield(t *seat) bool {
	if t.role != Leading || !t.takes || t.ballot == granted || t.mark > t.absorbed {
		return false
	}
	s.newTerm(t, Following)
	s.joinUp(t.name)
	s.link.send(&Signal{Kind: Yield, Account: t.name, Attempt: t.attempt, Term: t.term, NamesDecision: true, Position: t.decided.position, Taken: t.decided.taken})
	return true
}

func (s *Side) newTerm(t *seat, role Role) {
	s.settle(&t.verdict)
	t.role, t.term, t.takes, t.parts, t.acked, t.turn = role, t.term+1, false, lap{}, 0, 0
}

// joinUp ends an account's being alone.
func (s *Side) joinUp(name string) {
	switch {
	case !s.alone:
	case s.contact == linked && s.mature: // no account is alone after such a link, so this needn't outlast it
		s.seat(name).together = true
	default:
		put(&s.tableOf(name).together, name, struct{}{})
	}
}

func (s *Side) isAlone(name string) bool {
	_, together := s.tableOf(name).together[name]
	if !s.alone || together {
		return false
	}
	t := s.find(name)
	return t == nil || !t.together
}

// Sent notes that a message is leaving now. Debts date from here, so that our own disk's time is not held against the peer.
// The peer takes them in order, so one that leaves early counts only once those before it have left too.
func (s *Side) Sent(id uint64, now Moment, m *Message) {
	defer s.tableOf(m.Account).lock().Unlock()
	if t := s.find(m.Account); s.on(id) && t != nil && t.attempt == m.Attempt {
		t.left = max(t.left, m.Through)
		t.sent.pass(m, func(m *Message) { s.noteLeft(t, now, m) })
	}
}

func (s *Side) noteLeft(t *seat, now Moment, m *Message) {
	if t.inOrder = max(t.inOrder, m.Through); m.live && m.Through > t.fresh {
		t.owed = append(t.owed, s.owe(m.Through, now, true))
	}
	switch {
	case m.Term != t.term:
	case m.More && m.Verdict != nil:
		if t.parts.last = m.Number; t.verdict.since == 0 {
			t.verdict = s.owe(0, now-t.parts.taken, false)
		}
	case m.More:
	case m.Verdict != nil:
		s.settle(&t.verdict)
		t.verdict = s.owe(m.Round, now, m.live)
		t.parts = lap{}
	case m.Ack != 0, m.stored, m.Report != nil && m.Health != merge.Stale:
		t.turn = now
	}
}

func (s *Side) owe(position uint64, now Moment, counted bool) debt {
	if counted {
		now = s.link.debts.add(now, s.Wait/32)
	}
	return debt{position, now, counted}
}

func (s *Side) settle(d *debt) {
	if d.counted {
		s.link.debts.settle(d.since)
	}
	*d = debt{}
}

// Heard takes a message off the link, and returns those that are now in order, for their account to Receive.
// What they confirm counts at once: the account's step may be a while in coming, and that is not the peer's delay.
func (s *Side) Heard(id uint64, now Moment, m *Message) (due []*Message) {
	defer s.tableOf(m.Account).lock().Unlock()
	if !s.on(id) {
		return nil
	}
	t := s.seat(m.Account)
	switch {
	case m.Attempt <= t.attempt:
	case m.Bid != nil && m.Bid.Parted: // it has overtaken its signal
		t = s.reseat(t, m.Attempt)
	default: // the peer has set it aside and tried again, ahead of its signal
		t = s.setAside(t, m.Attempt)
	}
	if m.Overtakes() {
		return []*Message{m}
	}
	if m.Attempt == t.attempt {
		t.heard.pass(m, func(m *Message) {
			s.hear(t, now, m)
			t.retry, due = 0, append(due, m)
		})
	}
	return due
}

func (s *Side) hear(t *seat, now Moment, m *Message) {
	if m.Term > t.term { // the yield is still on its way
		s.newTerm(t, Leading)
	}
	if h := m.Holding; h != nil {
		t.facts, t.fresh = max(t.facts, h.Facts), max(t.fresh, h.Fresh)
		if h.Whole {
			t.safe = max(t.safe, h.Fresh)
		}
		for ; len(t.owed) > 0 && t.owed[0].position <= t.fresh; t.owed = t.owed[1:] {
			s.settle(&t.owed[0])
			s.link.hearing.noteAnswer(now)
		}
		if len(t.owed) == 0 {
			t.owed = nil
		}
	}
	switch {
	case m.Term != t.term:
	case m.Ack != 0:
		s.settle(&t.verdict)
		t.acked, t.absorbed = m.Ack, max(t.absorbed, m.Absorbed)
		s.yield(t)
	case m.Verdict != nil, m.Draft != nil:
		t.turn = 0
	case t.parts.last != 0 && m.Taken >= t.parts.last && now < t.verdict.since+s.patience(): // once it is overdue, it stays so
		t.parts = lap{taken: now - t.verdict.since}
		s.settle(&t.verdict)
	}
}

// An account that a side can't deal with is set aside, on both sides. It is as if its own link had ended: it loses its role and
// what was under way, and owes nothing, so that it costs the other accounts nothing. Its next bid renews its notices. It is tried again after a while.

// SetAside gives up on an account for now.
func (s *Side) SetAside(name string, now Moment) {
	defer s.Stirred() // the peer says nothing that would wake its calls
	defer s.tableOf(name).lock().Unlock()
	if !s.contact.open() {
		return
	}
	if t := s.seat(name); now >= t.retry {
		s.link.send(&Signal{Kind: Aside, Account: name, Attempt: t.attempt})
		s.setAside(t, t.attempt+1).retry = now + s.asideTime()
	}
}

func (s *Side) setAside(old *seat, attempt uint64) *seat {
	t := s.reseat(old, attempt)
	s.timesAside.Add(1)
	put(&s.tableOf(t.name).aside, t.name, t)
	return t
}

// reseat ends a sitting, and begins the next.
func (s *Side) reseat(old *seat, attempt uint64) *seat {
	for i := range old.owed {
		s.settle(&old.owed[i])
	}
	s.settle(&old.verdict)
	t := &seat{name: old.name, attempt: attempt, together: old.together, warned: old.warned, receipts: old.receipts}
	s.Slips.renewNotices(t)
	put(&s.tableOf(t.name).seats, t.name, t)
	return t
}

// Aside returns the accounts that have been set aside and have not joined since, in order. Wanting one tries it again, if that is due.
func (s *Side) Aside() []string {
	if s.timesAside.Load() == 0 {
		return nil
	}
	var names []string
	for i := range s.tables {
		table := s.tables[i].lock()
		names = slices.AppendSeq(names, maps.Keys(table.aside))
		table.Unlock()
	}
	slices.Sort(names)
	return names
}
