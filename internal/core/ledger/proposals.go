package ledger

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Proposal is a line of the peer's log that release 1.2.0 has taken, though a crash may have taken it from the peer. See package merge's proposals.go.
type Proposal struct {
	Position
	// It is about a note, or else a message.
	Note    *mailbox.NoteKey
	Message mailbox.ID
	Creates bool
}

// Code implements codec.Record. Tags 5 to 7 are retired.
func (p *Proposal) Code(c *codec.Coder) {
	codec.Nested(c, 1, &p.Position)
	codec.Optional(c, 2, &p.Note)
	codec.Array(c, 3, p.Message[:])
	codec.Bool(c, 4, &p.Creates)
}
