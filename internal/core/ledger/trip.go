package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// maxStops is how many folders a trip remembers beyond its first. A move to one that it has forgotten saves the message from a deletion.
const maxStops = 32

// trip has the folders that our clients have moved a message out of, since the sides last agreed on all those moves.
// That the peer has stored a move is not enough: its deletion may be older, and still on its way behind a backlog.
type trip struct {
	First mailbox.Stop
	Line  uint64         // of the last move
	Later []mailbox.Stop // the last in each folder
}

// Code implements codec.Record.
func (t *trip) Code(c *codec.Coder) {
	t.First.Code(c)
	codec.Int(c, 3, &t.Line)
	codec.List(c, 4, &t.Later)
}

// ExtendTrip comes just before a move of a side's own is logged. It returns the message's new BackAsOf.
// lasts says that no agreement ends a trip, as a disk that is no party to it has yet to be heard.
func (l *Ledger) ExtendTrip(m *Message, side mailbox.Side, to mailbox.FolderID, lasts bool) (backAsOf mailbox.Stamp) {
	here := mailbox.Stop{Folder: m.Folder, Since: m.LastMove()}
	if l.tripIsOver(m, lasts) {
		m.trip = trip{First: here}
	} else {
		others := slices.DeleteFunc(slices.Clone(m.trip.Later), func(s mailbox.Stop) bool { return s.Folder == here.Folder })
		m.trip.Later = append(others[max(0, len(others)+1-maxStops):], here)
	}
	m.trip.Line = l.Seq + 1
	for _, s := range l.Stops(m, lasts) {
		if s.Folder == to && s.Since >= m.Followed(side) {
			return s.Since + 1
		}
	}
	return 0
}

// Stops returns those of a message's trip, oldest first.
func (l *Ledger) Stops(m *Message, lasts bool) []mailbox.Stop {
	if l.tripIsOver(m, lasts) {
		return nil
	}
	return append([]mailbox.Stop{m.trip.First}, m.trip.Later...)
}

func (l *Ledger) tripIsOver(m *Message, lasts bool) bool {
	return m.trip.Line == 0 || m.trip.Line <= l.Covered && !lasts
}
