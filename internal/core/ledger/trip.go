package ledger

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// trip is our clients' moves of a message, in a row, of which the peer had stored none when the last was made.
type trip struct {
	From   mailbox.FolderID
	Before mailbox.Stamp // the message's LastMove there
	Line   uint64        // of the last
}

// Code implements codec.Record.
func (t *trip) Code(c *codec.Coder) {
	codec.Int(c, 1, &t.From)
	codec.Int(c, 2, &t.Before)
	codec.Int(c, 3, &t.Line)
}

// ExtendTrip comes just before a move of a side's own is logged. It returns the message's new BackAsOf.
func (l *Ledger) ExtendTrip(m *Message, side mailbox.Side, to mailbox.FolderID) mailbox.Stamp {
	if m.trip.Line <= l.Stored || m.LastMove() != m.Moves[side] {
		m.trip = trip{From: m.Folder, Before: m.LastMove()}
	}
	m.trip.Line = l.Seq + 1
	if to != m.trip.From {
		return 0
	}
	return m.trip.Before + 1
}
