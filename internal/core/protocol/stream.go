package protocol

import "twinbox.dev/twinbox/internal/core/merge"

// Changes travel in chunks, and a window of them may await the peer's confirmation.
const (
	ChunkChanges = 256
	chunkBytes   = 4 << 20
	// Other accounts' rounds queue behind a window's changes, but not behind its bodies.
	windowChunks = 4
	windowBytes  = 64 << 20
	// Less mail than this is not why a link ends.
	slowBytes = 256 << 10
	// promptBytes is as much backlog as a delivery waits behind.
	promptBytes = 256 << 10
)

// stream is how far our log has been sent on this link.
type stream struct {
	sent     uint64
	flights  []flight
	allowed  int // changes of a large backlog that may go before the account is called
	foretold bool
	// A pass is over when the peer has stored all that there was when it began.
	target uint64
	passes int
	// cutOff says that an earlier link ended while large mail was crossing, and no pass has ended
	// since. It may be too slow for a client to wait for, who would end every link in the same way.
	cutOff bool
}

// flight is a chunk that the peer has not confirmed.
type flight struct {
	through uint64
	changes int
	bytes   int64
}

func (s *stream) flying() (all flight) {
	for _, f := range s.flights {
		all.changes += f.changes
		all.bytes += f.bytes
	}
	return all
}

func (s *stream) windowOpen() bool {
	all := s.flying()
	return all.changes < windowChunks*ChunkChanges && all.bytes < windowBytes
}

// Allow lets one more chunk of a large backlog go, as its bodies have.
func (a *Account) Allow() { a.wanted, a.allowed = true, a.allowed+ChunkChanges }

// send emits as much of the log as the window allows, or all of it. It leaves the
// last chunk in the next message, for a report or a verdict to travel with.
func (a *Account) send(out []*Message, all bool) []*Message {
	if a.Health() != merge.Stale && a.OwesResupply() {
		return out // the peer would forget it again
	}
	// A delivery is no reason to read a backlog out of the disk's order, unless so little is left that it waits.
	held := a.lengthy && a.backlog && !a.called && !a.urgent && !a.peer.Called
	for a.sent < a.Own && (all || a.windowOpen() && (!held || a.allowed >= ChunkChanges)) {
		changes, through := a.Outbox(a.sent, ChunkChanges, chunkBytes)
		a.sent = through
		if a.next.Through > 0 && !all {
			out = a.emit(out, a.status(true))
		}
		f := flight{through: through, changes: len(changes), bytes: bodyBytes(changes)}
		a.flights, a.allowed = append(a.flights, f), a.allowed-len(changes)
		a.next.Changes, a.next.Through, a.due = append(a.next.Changes, changes...), through, true
	}
	return out
}

// foretell shows a full peer the deletions that lie beyond the window, which may never open without them.
// With no Through they are not merged. The peer buries them only if the link ends for want of room.
func (a *Account) foretell(out []*Message) []*Message {
	if !a.link.PeerFull || a.foretold || a.windowOpen() || a.sent >= a.Own {
		return out
	}
	a.foretold = true
	out = a.emit(out, a.status(true))
	a.next.Changes = a.Deletes(a.sent, windowChunks*ChunkChanges)
	return a.emit(out, a.status(true))
}

// confirm notes that the peer has stored our log up to seq.
func (a *Account) confirm(seq uint64) {
	for len(a.flights) > 0 && a.flights[0].through <= seq {
		a.flights = a.flights[1:]
	}
	a.Confirm(seq)
	if a.Stored >= a.target {
		a.passes, a.target, a.cutOff = a.passes+1, a.Own, false
	}
}

// prompt reports whether what the peer lacks is no more than a delivery waits behind.
func (a *Account) prompt() bool {
	return a.Backlog.Changes <= ChunkChanges && a.Backlog.Bytes <= promptBytes
}

// little reports whether what the peer lacks would cross in a moment.
func (a *Account) little() bool {
	return !a.cutOff && a.Backlog.Changes <= ChunkChanges && a.Backlog.Bytes <= chunkBytes
}

// ready reports whether we could report or issue a verdict. To join is to stop serving
// alone, so that waits until little is left, or new mail keeps pace with the link.
func (a *Account) ready() bool {
	return !a.link.Loose && a.Health() != merge.Stale && !a.OwesResupply() && a.sent >= a.Own &&
		(a.joined || a.little() || a.passes >= 2)
}

// lingers reports whether we put off the join until a returning peer has our backlog. Even a little
// one can take seconds on a narrow or busy link, and once we had joined our clients would wait for it.
func (a *Account) lingers() bool {
	return a.link.PeerAway && !a.link.Returned && !a.joined && a.passes == 0 && a.Crossing()
}
