package protocol

import "twinbox.dev/twinbox/internal/core/merge"

// A follower that has not touched an account has nothing to report. So a side that takes the lead by the roll presumes that: it joins
// at once, and sends its verdict with its bid. The join then takes one round trip in place of two, and three steps in place of five.
//
// The roll can't know what loading the account will do on the peer, such as a jump that it owes. A follower that has anything
// to report after all does so, and passes over the presumed verdict. The leader then starts the term again. Until it knows which,
// it shows that verdict to nobody as agreed. See journal/one-election.md.

// presumption is a term's part in that.
type presumption struct {
	open    bool // the leader has had neither an acknowledgement nor a report
	refused bool // the follower has reported
}

// begin is for our bid, which has yet to leave.
func (p *presumption) begin(a *Account) {
	short := a.Ledger.Backlog.Changes <= int64(a.sizes().window) // a longer one takes several round trips anyway
	if !a.ours.Takes || !a.bothSound() || !a.Trusted() || !short {
		return
	}
	p.open, a.ours.Presumes = true, true
	a.report = &merge.Views{Mark: a.Ledger.Absorbed}
}

// answer follows an election that the peer's bid has won.
func (p *presumption) answer(a *Account, theirs *Bid) {
	l := a.Ledger
	untouched := len(l.Touched) == 0 && l.Counter == l.AgreedCounter && l.Mark == theirs.Absorbed
	p.refused = !untouched || !a.bothSound() || a.reportedAhead
	if !p.refused {
		a.joinUp()
		a.phase, a.exported = joined, true
	}
}

// hear comes before a message's report, verdict or acknowledgement is taken.
func (p *presumption) hear(a *Account, m *Message) {
	switch {
	case m.Presumed && p.refused:
		m.Verdict = nil
	case !p.open:
	case m.Report != nil, m.Health != merge.Sound, m.Owes:
		a.term = term{}
	case m.Ack != 0:
		p.open = false
	}
}
