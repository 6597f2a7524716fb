package protocol

import (
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// leader is the part of a term that only the leader uses.
type leader struct {
	report   *merge.Views // that is yet to be absorbed
	joining  *merge.Joining
	flight   *flight
	owed     bool   // the follower waits for a verdict, even an empty one
	through  uint64 // how much of the log has been numbered for the next verdict
	audit    bool   // the next verdict is an audit
	broken   []mailbox.FolderID
	toDecide []Request
}

// flight is a verdict that is not acknowledged yet.
type flight struct {
	merge.Issued
	round uint64
	audit bool
}

func (a *Account) hearFollower(m *Message) {
	if f := a.flight; f != nil && m.Ack == f.round {
		a.Rules.Agree(f.Issued)
		a.Ledger.Absorbed = max(a.Ledger.Absorbed, m.Mark)
		a.flight, a.promoting = nil, false
		a.settle()
		if f.audit {
			a.Audits++
		}
	}
	if m.Report != nil {
		a.suspect = append(a.suspect, a.Rules.Orphans(m.Report)...)
		if m.More {
			a.Rules.Thin(m.Report)
			a.gathered.Add(m.Report)
			a.due = true
		} else {
			a.report = a.gathered.Finish(m.Report)
		}
	}
	a.toDecide, a.audit = append(a.toDecide, m.Requests...), a.audit || m.Audit
}

func (a *Account) settle() {
	if !a.settled {
		a.endAside()
	}
	a.settled = true
	a.noteSafe()
}

// endAside takes the account off the list of those that are set aside.
func (a *Account) endAside() {
	if a.place.attempt > 0 {
		a.atSeat(func(s *Side, _ *seat) { delete(s.tableOf(a.name).aside, a.name) })
	}
}

func (a *Account) lead() {
	if a.report != nil && a.Rules.Health() != merge.Stale && !a.Rules.OwesResupply() && a.drafted() {
		a.complain(a.takeBroken())
		a.bookmark = a.Rules.StartOfVerdict(a.report)
		a.report, a.joining = nil, a.Rules.BeginJoin(a.report, a.sizes().slice)
		a.joinUp()
	}
	if j := a.joining; j != nil {
		if a.loud, a.unfinished = true, !a.Rules.Join(j, a.sizes().slice); !a.unfinished {
			a.joining, a.phase, a.owed, a.through = nil, joined, true, j.Numbered
		}
	}
	if a.phase != unjoined {
		a.decide()
	}
	a.send()
	if a.phase != unjoined && a.flight == nil && a.maySendPart() && (a.owed || a.audit || len(a.broken) > 0 || a.Ledger.Dirty()) {
		a.issue()
	}
}

// issue numbers a slice of the log, and sends a part of the views. Most often that is all of both, and so a whole verdict.
func (a *Account) issue() {
	if a.audit {
		a.Rules.Audit()
	}
	if len(a.broken) > 0 {
		a.Rules.Repair(a.broken)
		a.broken, a.owed = nil, true
	}
	var numbered bool
	a.through, numbered = a.Rules.Number(a.through, a.sizes().slice)
	if a.send(); !a.ready() { // numbering has added more to the log than the window takes
		return
	}
	next := a.Rules.NextPart
	if a.phase == current {
		next = a.Rules.NextOfLaterVerdict
	}
	verdict, last := next(&a.bookmark, a.sizes().part, !numbered)
	if !last {
		a.sendPart(verdict, &a.next.Verdict)
		return
	}
	a.launch()
	a.next.Verdict, a.next.Round, a.next.Audit = verdict, a.rounds, a.flight.audit
	a.next.live = a.next.live || a.settled
}

// launch begins the round of a verdict that has just been made.
func (a *Account) launch() {
	a.rounds++
	a.leader, a.bookmark = leader{flight: &flight{a.Rules.Issue(), a.rounds, a.audit}}, merge.Bookmark{}
	a.phase, a.covers, a.due, a.exported = current, position{a.Ledger.Own, a.received}, true, true
}

func (a *Account) follow() {
	if a.send(); a.phase != unjoined || !a.maySendPart() {
		return
	}
	a.joinUp()
	report, last := a.nextOfReport()
	if last {
		a.next.Report, a.due = report, true
		a.phase, a.exported = joined, true
	} else {
		a.sendPart(report, &a.next.Report)
	}
}

func (a *Account) nextOfReport() (part *merge.Views, last bool) {
	if a.Rules.HasOnlyPeersViews() {
		return a.Rules.ReportProgress(), true
	}
	return a.Rules.NextPart(&a.bookmark, a.sizes().part, false)
}

func (a *Account) hearLeader(m *Message) {
	if m.Draft != nil {
		a.due, a.next.stored = true, true
	}
	verdict := m.Verdict
	if verdict == nil || a.phase == unjoined {
		return
	}
	a.due, a.loud, a.torn = true, true, m.More
	if a.suspect = append(a.suspect, a.Rules.Orphans(verdict)...); m.More {
		a.Rules.ApplyPart(verdict)
		a.next.stored = true
		return
	}
	// The leader's changes all came ahead of the verdict. Ours are in it as far as it has stored them.
	stored := a.Ledger.Stored
	if m.Closing != nil { // or had, when it took the snapshot
		stored = m.Closing.Peer
	}
	through := stored
	if stored >= a.Ledger.Own {
		through = a.Ledger.Seq
	}
	a.suspect = append(a.suspect, a.Rules.Apply(verdict, through)...)
	a.phase, a.covers = current, position{stored, a.received}
	a.settle()
	a.next.Ack, a.next.Absorbed, a.next.Mark = m.Round, a.Ledger.Absorbed, a.Ledger.Mark
	if a.complain(a.takeBroken()); m.Audit {
		a.Audits++
	}
}

// decide answers the follower's requests.
func (a *Account) decide() {
	for _, r := range a.toDecide {
		a.Rules.Load(r.Folder, r.UIDs) // while a slow disk does that, the follower can still take the lead and decide for itself
		if !a.beginDecision() {
			break
		}
		modified, err := a.Rules.Store(r.Folder, r.UIDs, r.Change)
		a.endDecision()
		a.next.Results, a.due = append(a.next.Results, Result{r.ID, err != nil, modified, a.Ledger.Own}), true
	}
	a.toDecide = nil
}

// Agreed reports whether the account has joined, and both sides have agreed on its log up to seq.
func (a *Account) Agreed(seq uint64) bool {
	return a.phase == current && a.Ledger.Covered >= seq && (a.Ledger.Covered > seq || a.flight == nil && !a.Ledger.Dirty())
}

// Check asks for a round that compares this side's records with the peer's. If they are doubted, it first compares them with each other.
// It returns what says whether that round is over, or will never come because the lead has changed hands.
func (a *Account) Check(doubted bool) (outcome func() (compared, void bool)) {
	audits, at, term := a.Audits, a.place.sitting, a.place.term
	if a.phase != current {
		return func() (bool, bool) { return false, true }
	}
	if doubted {
		a.complain(a.Rules.Unsound())
	}
	if a.place.role == Leading {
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
	a.Rules.Retell()
	if a.backlog = a.Ledger.Own; a.place.role == Leading {
		a.broken = append(a.broken, broken...)
	}
}
