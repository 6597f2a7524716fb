package protocol

import "math"

// Clients use a conditional STORE as a lock, so a leader may decide one only once it has every decision of the last leader's.
// The join brings those, but needs the peer's disk. So a side that gives up the lead says from memory what there is to wait for:
//
//   - One that cedes has none left over from an earlier link, and has not led on this one.
//   - One that yields names its last. Each decision is noted at the seat before it is made, so none can follow the yield.

// decision is where a side's last one on the link stands.
type decision struct {
	position uint64 // of its log afterwards
	taken    uint64 // of the other side's messages; it has decided no request that came in a later one
}

// underWay stands for one that is being made. Only the join can tell what came of it.
var underWay = decision{math.MaxUint64, math.MaxUint64}

// handOver is what came with the peer's last yield.
type handOver struct {
	term uint64 // that it began; 0 if it named no decision, as 1.1.0 doesn't
	last decision
}

// mayDecide is for a leader.
func (a *Account) mayDecide() bool {
	p := &a.place
	switch {
	case a.phase != unjoined:
		return true
	case p.term == 0: // with no bid from the peer yet, only a cession can have made us the leader
		return a.ours != nil || a.peer.bid.Cedes
	}
	// Those of earlier links are here once the account has settled.
	return a.settled && p.handOver.term == p.term && a.received >= p.handOver.last.position
}

// beginDecision reports whether we still lead, as a yield waits for no step. If so, endDecision must follow.
func (a *Account) beginDecision() (leads bool) {
	a.atSeat(func(_ *Side, t *seat) {
		if leads = t.role == Leading && t.term == a.place.term; leads {
			t.decided = underWay
		}
	})
	return leads
}

func (a *Account) endDecision() {
	a.atSeat(func(_ *Side, t *seat) { t.decided = decision{a.Ledger.Own, a.taken} })
}

// withdrawn reports whether the leader that a request was sent to has yielded without deciding it.
func (a *Account) withdrawn(q asked) bool {
	h := a.place.handOver
	return h.term == q.term+1 && h.last.taken <= q.after
}
