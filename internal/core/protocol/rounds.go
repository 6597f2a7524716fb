package protocol

import (
	"math"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// leader is the part of a term that only the leader uses.
type leader struct {
	report   *merge.Views // that is yet to be absorbed
	flight   *flight
	owed     bool   // the follower waits for a verdict, even an empty one
	pressed  bool   // a client waits for it
	rest     uint64 // how much of the log the last verdict left
	audit    bool   // the next verdict is an audit
	broken   []mailbox.FolderID
	toDecide []Request
}

// flight is a verdict that is not acknowledged yet.
type flight struct {
	merge.Issued
	round          uint64
	partial, audit bool
}

func (a *Account) hearFollower(m *Message) {
	if f := a.flight; f != nil && m.Ack == f.round {
		a.Agree(f.Issued)
		a.Absorbed = max(a.Absorbed, m.Mark)
		if a.flight = nil; !f.partial {
			a.settle()
		}
		if f.audit {
			a.Audits++
		}
	}
	if m.Report != nil {
		a.report = a.assemble(m.Report, m.More)
	}
	a.toDecide, a.audit = append(a.toDecide, m.Requests...), a.audit || m.Audit
}

func (a *Account) settle() {
	if !a.settled && a.place.attempt > 0 {
		a.atSeat(func(s *Side, _ *seat) { delete(s.link.aside, a.name) })
	}
	a.settled = true
	a.noteSafe()
}

func (a *Account) lead() {
	if a.report != nil && a.Health() != merge.Stale && !a.OwesResupply() {
		a.complain(a.Orphans(a.report))
		a.Join(a.report)
		a.report, a.phase, a.owed, a.loud = nil, joined, true, true
		a.joinUp()
	}
	if a.phase != unjoined {
		a.decide()
	}
	a.send(false)
	if a.phase != unjoined && a.flight == nil && a.ready() && (a.owed || a.audit || len(a.broken) > 0 || a.Dirty()) {
		a.issue()
		a.send(true) // a verdict may add to the log
	}
}

func (a *Account) issue() {
	if a.audit {
		a.Audit()
	}
	rest, through := a.leave(), uint64(math.MaxUint64)
	if rest > 0 {
		through = a.Seq - rest
	}
	verdict := a.Verdict(a.broken, through)
	a.rounds++
	a.next.Verdict, a.next.Round, a.next.Partial, a.next.Audit = verdict, a.rounds, rest > 0, a.audit
	a.next.live = a.next.live || a.settled
	a.leader = leader{flight: &flight{a.Issue(through), a.rounds, rest > 0, a.audit}, rest: rest}
	if a.due, a.exported = true, true; rest == 0 {
		a.phase, a.covers = current, position{a.Own, a.received}
	}
}

// leave returns how much of the log the next verdict leaves to later ones, as deliveries wait while one
// is made. That shrinks each time, however fast the log grows, because readers wait for the last.
func (a *Account) leave() uint64 {
	size, rest := a.sizes().verdict, a.rest
	if all := a.Seq - a.Covered; rest == 0 && all > 2*size {
		rest = all
	}
	// A rebuild, an audit or a repair ends with its verdict. And a client would only have all the rest numbered ahead of it.
	if a.pressed || !a.sound() || a.peer.health != merge.Sound || a.audit || len(a.broken) > 0 {
		return 0
	}
	const leastShare = 64 // or a huge log would take too many round trips
	return rest - min(rest, max(size, rest/leastShare))
}

func (a *Account) follow() {
	if a.send(false); a.phase == unjoined && a.ready() {
		a.next.Report, a.due = a.Report(), true
		a.phase, a.exported = joined, true
		a.joinUp()
	}
}

func (a *Account) hearLeader(m *Message) {
	if m.Verdict == nil || a.phase == unjoined {
		return
	}
	verdict := a.assemble(m.Verdict, m.More)
	if verdict == nil {
		return
	}
	broken := a.Orphans(verdict)
	// The leader's changes all came ahead of the verdict. Ours are in it as far as it has stored them.
	through := a.Stored
	switch {
	case m.Partial:
		through = a.Covered // the leader's log is in another order, so there is no telling which changes it covers
	case a.Stored >= a.Own:
		through = a.Seq
	}
	broken = append(broken, a.Apply(verdict, through)...)
	if !m.Partial {
		a.phase, a.covers = current, position{a.Stored, a.received}
		a.settle()
	}
	a.next.Ack, a.next.Absorbed, a.next.Mark, a.due, a.loud = m.Round, a.Absorbed, a.Mark, true, true
	if a.complain(broken); m.Audit {
		a.Audits++
	}
}

// decide answers the follower's requests.
func (a *Account) decide() {
	for _, r := range a.toDecide {
		modified, err := a.Store(r.Folder, r.UIDs, r.Change)
		a.next.Results, a.due = append(a.next.Results, Result{r.ID, err != nil, modified, a.Own}), true
	}
	a.toDecide = nil
}

// Agreed reports whether the account has joined, and both sides have agreed on its log up to seq.
func (a *Account) Agreed(seq uint64) bool {
	return a.phase == current && a.Covered >= seq && (a.Covered > seq || a.flight == nil && !a.Dirty())
}

// Check compares this side's records with each other, and asks for a round that compares them with the peer's.
// It returns what says whether that round is over, or will never come because the lead has changed hands.
func (a *Account) Check() (outcome func() (compared, void bool)) {
	audits, at, term := a.Audits, a.place.sitting, a.place.term
	if a.phase != current {
		return func() (bool, bool) { return false, true }
	}
	if a.complain(a.Unsound()); a.place.role == Leading {
		a.audit = true
	} else {
		a.next.Audit, a.due = true, true
	}
	return func() (bool, bool) { return a.Audits > audits, a.place.sitting != at || a.place.term != term }
}

// complain starts the repair of folders that this side found broken.
func (a *Account) complain(broken []mailbox.FolderID) {
	if len(broken) > 0 {
		a.retell(broken)
		a.next.Broken, a.due = append(a.next.Broken, broken...), true
	}
}

// retell offers every fact again, so that the repair errs towards keeping mail.
func (a *Account) retell(broken []mailbox.FolderID) {
	a.Repairs += len(broken)
	a.Retell()
	if a.backlog = a.Own; a.place.role == Leading {
		a.broken = append(a.broken, broken...)
	}
}
