package protocol

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
)

// A backlog's bodies are awaited, and pass a watermark all at once: see ledger's awaited.go. On each link, whoever drives a side does this, in order.
//
// For the bodies that come in:
//
//  1. It may set merge.Self.Streaming, until the peer has offered all that it can.
//  2. Once no step has that set, it checks every Manifest against its own disk, and has the accounts LookFor what is missing.
//     So nothing rests on the peer's offers being complete.
//  3. It raises its watermark In.
//  4. Once the pair is current, and all that was lacking has been pulled and is durable, it tells the peer that it is whole.
//
// For those that go out:
//
//  5. When the pair is current and the peer has said that, it sets Setting.PeerWhole.
//  6. Once no step is without that, it has each account that is set aside ListPeerAwaits, and raises its watermark Out.
//     The peer may have withdrawn a UID of such an account for want of a body, and not have told us.
//
// A watermark must not rise once the next link has begun. At any time, on a link or not, the driver may check one account by itself.

// CheckedManifests says that each body of the account's manifests, up to the one at a position, is here or has been looked for.
func (a *Account) CheckedManifests(position uint64) {
	if w := a.Ledger.Awaited[ledger.In]; !w.All && w.Last <= position {
		a.endAwaiting()
	}
}

// CheckAwaited is for an account whose manifest is empty. It may go through all its messages.
func (a *Account) CheckAwaited() {
	if a.Rules.HasAllAwaited() {
		a.endAwaiting()
	}
}

// endAwaiting tells the peer, once the step is durable, and with it the bodies' entries.
func (a *Account) endAwaiting() {
	if a.Ledger.Awaited[ledger.In].Messages > 0 {
		a.Rules.EndAwaiting()
		a.wanted, a.loud, a.due = true, true, a.due || a.place.role != Unelected
	}
}

// streamed returns up to where the bodies of the message's changes are in the sender's stream. Only a sound disk has one.
func (m *Message) streamed() uint64 {
	if m.Health != merge.Sound {
		return 0
	}
	return m.Backlog
}

// awaitNoStalePeer lists what was awaited from a disk that has turned out old. That
// forgets nothing until we are whole, and until it has, the pair can't be current.
func (a *Account) awaitNoStalePeer() {
	if a.peer.health == merge.Stale && a.Ledger.Awaited[ledger.In].Messages > 0 {
		a.Rules.ListAwaited()
		a.due, a.loud = true, true
	}
}

// notePeerMisses takes that part of a Holding, which the word that the peer is whole may have overtaken.
// That it misses nothing waits for the join, as noteSafe does: the count keeps the account in the queue, should the link end first.
func (a *Account) notePeerMisses() {
	if a.setting.PeerWhole {
		a.peer.Awaits = ledger.Tally{}
	}
	if a.settled || a.peer.Lacks.Plus(a.peer.Awaits).Messages > 0 {
		a.Ledger.PeerLacks = a.peer.Lacks
		a.Ledger.NotePeerAwaits(a.peer.Awaits)
	}
}
