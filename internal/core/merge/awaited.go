package merge

import (
	"math"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// While the peer streams its backlog's bodies, the facts that name them only await them: see ledger's awaited.go. No rule takes
// such a body to be here. Whichever needs one looks for it then, and lists it as lacking if it has yet to come.

// MergeBacklog is Merge for changes of which those up to a position are the peer's backlog.
func (a *Account) MergeBacklog(changes []Change, backlog uint64) { a.merge(changes, false, backlog) }

// needBody follows a fact of a merge that has brought a body into use. The peer streams only those of its own messages.
func (a *Account) needBody(m *ledger.Message, peerMade bool) {
	switch streamed := a.merging == mergingBacklog && a.Self.Streaming && peerMade; {
	case streamed && a.Ledger.Refilling && !a.Ledger.Awaited[ledger.In].All:
		a.Ledger.AwaitAll()
	case streamed:
		a.Ledger.Await(m)
	case !a.holds(m.Content):
		a.Ledger.Lack(m)
	}
}

// AwaitAllBodies is for an account whose messages have come in bulk, with no look at which of their bodies are here.
func (a *Account) AwaitAllBodies() {
	if a.Self.Streaming {
		a.Ledger.AwaitAll()
	} else {
		a.Ledger.ListAll(a.holds)
	}
}

// ListAwaited looks for every body that is awaited.
func (a *Account) ListAwaited() {
	a.Ledger.ListAwaited(a.holds)
	a.noteRefilled()
}

// HasAllAwaited reports whether each of them is here.
func (a *Account) HasAllAwaited() bool {
	all, _ := a.Ledger.HasAllAwaited(a.holds, math.MaxInt)
	return all
}

// EndAwaiting is for when each is known to be here, or is listed as lacking.
func (a *Account) EndAwaiting() {
	a.Ledger.Awaited[ledger.In] = ledger.Awaited{}
	a.noteRefilled()
}

// LookFor lists a message's body as lacking, if it is awaited and isn't here.
func (a *Account) LookFor(id mailbox.ID) {
	if a.Ledger.Awaited[ledger.In].Messages == 0 {
		return
	}
	if m := a.Ledger.Message(id); m != nil && a.Ledger.Awaits(m) && !a.holds(m.Content) {
		a.Ledger.Lack(m)
	}
}

// merging says whose fact is being recorded.
type merging uint8

const (
	notMerging merging = iota // a client's new message comes with its body
	mergingNews
	mergingBacklog
)
