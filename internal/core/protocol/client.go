package protocol

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// The read barrier. While linked, a reader notes Seq, waits until Admits, reads, takes a
// Proof, and waits until that Holds. It answers once the account's writes are durable,
// if the lease is then still held. So it waits only for what was there when it asked.

// Admits reports whether the views reflect the log up to seq. A command that
// only records facts needs no more than Admits(0).
func (a *Account) Admits(seq uint64) bool {
	// A reader may have asked before the peer's backlog came, and a partial verdict leaves some of that out.
	// So may any verdict leave out the mail that the peer has acknowledged behind it.
	seq = max(seq, a.trailed)
	return !a.Joining() && !a.partial && (seq <= a.Covered || a.inFlight != 0 && seq <= a.covers)
}

// Proof names the verdict that a reader saw.
type Proof struct{ term, verdict uint64 }

// Proof returns what must hold before the present views are shown.
func (a *Account) Proof() Proof { return Proof{a.term, a.inFlight} }

// Holds reports whether the peer has the verdict too. If void, it never will: read again.
func (a *Account) Holds(p Proof) (holds, void bool) {
	if p.term != a.term {
		return false, true
	}
	return p.verdict == 0 || p.verdict != a.inFlight, false
}

// Heavy reports whether the account's next round is a large one, so
// that a slow answer is no sign of a peer in trouble.
func (a *Account) Heavy() bool {
	return a.Seq-a.Covered > ChunkChanges || a.partial || a.Joining() && a.peer.More || !a.joined && !a.little()
}

// Crossing reports whether a large backlog of ours is on its way. A delivery would be stored on the
// peer only after all that, so it doesn't wait; the peer's readers wait for it instead. Live mail is no
// backlog, though it looks like one while the peer's confirmations queue behind the peer's own.
func (a *Account) Crossing() bool { return a.ahead && !a.settled && !a.prompt() }

// MayGoOnAlone reports whether this side may serve alone although it is linked: a large
// backlog is crossing, we were alone before, and the peer can't be serving agreed views.
// A side that has shown nothing yet needs a backlog of its own, in the same sense as above.
// A little one will do if nothing of the peer's is still to come, as all is then shown.
func (a *Account) MayGoOnAlone() bool {
	ours := !a.link.Returned && !a.little() && (a.bulky || !a.peer.More)
	served := func(id mailbox.FolderID) bool { return a.Folder(id).Served != 0 }
	current := a.heard && a.peer.Health == merge.Sound && !a.peer.More && !a.peer.Ahead
	return a.backlog && a.Health() == merge.Sound && (a.home || a.reported == 0) &&
		(a.lingers() && current || a.Heavy() && (ours || slices.ContainsFunc(a.Touched, served)))
}

// Joined reports whether the account's views are agreed in rounds.
func (a *Account) Joined() bool { return a.joined }

// Joining reports whether some of the peer's backlog, or of the mail behind that, may be yet to come.
func (a *Account) Joining() bool { return !a.joined || a.peer.Ahead }

// Ask sends home a conditional STORE, and returns its number.
func (a *Account) Ask(r Request) uint64 {
	a.lastID++
	r.ID = a.lastID
	if a.results == nil {
		a.results = map[uint64]*Result{}
	}
	a.results[r.ID] = nil
	a.next.Requests, a.due = append(a.next.Requests, r), true
	return r.ID
}

// Answer returns home's decision once there is one. If the link has ended, the request is void.
func (a *Account) Answer(id uint64) (r *Result, void bool) {
	r, asked := a.results[id]
	return r, !asked
}

// Drop forgets a request.
func (a *Account) Drop(id uint64) { delete(a.results, id) }

// decide answers the peer's requests, once our view is the one that counts.
func (a *Account) decide() {
	if !a.joined {
		return
	}
	for _, r := range a.requests {
		modified, err := a.Store(r.Folder, r.UIDs, r.Change)
		a.next.Results, a.due = append(a.next.Results, Result{r.ID, err != nil, modified}), true
	}
	a.requests = nil
}

// Check compares this side's records with each other, and asks for a round that
// compares them with the peer's. The account must be joined.
func (a *Account) Check() {
	a.complain(a.Unsound())
	if a.home {
		a.audit = true
	} else {
		a.next.Audit, a.due = true, true
	}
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
	if a.home {
		a.broken = append(a.broken, broken...)
	}
}
