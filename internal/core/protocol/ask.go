package protocol

import "twinbox.dev/twinbox/internal/core/merge"

// A follower leaves a conditional change to the leader. It can't call a request back: it may go solo, or lose the link, and
// then decide for itself while the request is still on its way. So the change has the follower's stamp, and undoes none of its later ones.

// Decides reports whether a call that was admitted ToDecide may do so itself. If not, it must Ask the leader.
func (a *Account) Decides() bool { return a.Rules.Stance != merge.Following }

// asked is a request that has left. It outlives its term: the old leader may have carried it out, and a second try would then fail.
type asked struct {
	term   uint64
	after  uint64 // our last message before it
	result *Result
}

func (a *Account) hearResults(results []Result) {
	for _, r := range results {
		if q, waiting := a.results[r.ID]; waiting {
			a.results[r.ID] = asked{q.term, q.after, &r}
		}
	}
}

// Ask sends the leader a conditional STORE, and returns its number.
func (a *Account) Ask(r Request) uint64 {
	a.requests++
	r.Change = a.Rules.Asking(r.Change)
	if r.ID = a.requests; a.results == nil {
		a.results = map[uint64]asked{}
	}
	a.results[r.ID] = asked{term: a.place.term, after: a.numbered}
	a.next.Requests, a.due = append(a.next.Requests, r), true
	return r.ID
}

// Awaits reports whether a request is still remembered. It is forgotten with its sitting, whatever the leader has done with it.
func (a *Account) Awaits(id uint64) bool {
	_, waiting := a.results[id]
	return waiting
}

// Answered reports whether Result would be done.
func (a *Account) Answered(id uint64) bool {
	q, waiting := a.results[id]
	// A later term is current only after a report or a verdict of the peer's, which came behind any result.
	return !waiting || q.result != nil || q.term != a.place.term && a.phase == current || a.withdrawn(q)
}

// Result returns the leader's decision, and is done once there is one. If the link has ended, or the term before it decided, there is none, and the call starts again.
func (a *Account) Result(c *Call, id uint64) (r *Result, done bool) {
	if !a.Answered(id) {
		a.askForLead(c.began)
		if a.place.listenOut(a.side, c); a.place.maySolo(a, c) {
			a.side.part(a)
		}
		return nil, false
	}
	if r = a.results[id].result; r != nil {
		c.asked.peer = max(c.asked.peer, r.Position)
	}
	a.Drop(id)
	return r, true
}

// Drop forgets a request.
func (a *Account) Drop(id uint64) { delete(a.results, id) }
