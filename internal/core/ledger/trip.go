package ledger

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// maxStops is how many folders a trip remembers beyond its first. A return to any other counts as a move.
const maxStops = 4

// trip is our clients' moves of a message, in a row, of which the peer had confirmed none when the last was made.
// It may have stored some all the same, so for the peer the trip may begin at any of its stops.
type trip struct {
	First stop
	Line  uint64 // of the last move
	Later []stop
}

// Code implements codec.Record.
func (t *trip) Code(c *codec.Coder) {
	t.First.Code(c)
	codec.Int(c, 3, &t.Line)
	codec.List(c, 4, &t.Later)
}

// stop is a folder, as the trip first left it.
type stop struct {
	Folder mailbox.FolderID
	Before mailbox.Stamp // the message's LastMove there
}

// Code implements codec.Record.
func (s *stop) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.Folder)
	codec.Int(c, 2, &s.Before)
}

// backAsOf returns the BackAsOf of a move to a folder, or 0 if that is no stop.
func (t *trip) backAsOf(f mailbox.FolderID) mailbox.Stamp {
	for _, s := range append([]stop{t.First}, t.Later...) {
		if s.Folder == f {
			return s.Before + 1
		}
	}
	return 0
}

// ExtendTrip comes just before a move of a side's own is logged. It returns the message's new BackAsOf.
func (l *Ledger) ExtendTrip(m *Message, side mailbox.Side, to mailbox.FolderID) mailbox.Stamp {
	here := stop{m.Folder, m.LastMove()}
	if m.trip.Line <= l.Stored || m.LastMove() != m.Moves[side] {
		m.trip = trip{First: here}
	} else if m.trip.backAsOf(m.Folder) == 0 && len(m.trip.Later) < maxStops {
		m.trip.Later = append(slices.Clip(m.trip.Later), here)
	}
	m.trip.Line = l.Seq + 1
	return m.trip.backAsOf(to)
}

// Via returns the folders that a side's unconfirmed moves have taken a message into and out of, and its LastMove before them.
func (l *Ledger) Via(m *Message, side mailbox.Side) (folders []mailbox.FolderID, asOf mailbox.Stamp) {
	if m.trip.Line <= l.Stored || m.LastMove() != m.Moves[side] || len(m.trip.Later) == 0 {
		return nil, 0
	}
	for _, s := range m.trip.Later {
		folders = append(folders, s.Folder)
	}
	return folders, m.trip.First.Before
}
