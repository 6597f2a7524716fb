package ledger

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Proposal is a line of the peer's log that we have taken, though a crash may yet take it from the peer. See package merge's proposals.go.
type Proposal struct {
	Position
	// It is about a note, or else a message.
	Note    *mailbox.NoteKey
	Message mailbox.ID
	Creates bool
	Adopted bool // a line of ours has said the same since
	// How it left its message.
	Folder  mailbox.FolderID
	Version *Version
}

// Code implements codec.Record.
func (p *Proposal) Code(c *codec.Coder) {
	codec.Nested(c, 1, &p.Position)
	codec.Optional(c, 2, &p.Note)
	codec.Array(c, 3, p.Message[:])
	codec.Bool(c, 4, &p.Creates)
	codec.Bool(c, 5, &p.Adopted)
	codec.Int(c, 6, &p.Folder)
	codec.Optional(c, 7, &p.Version)
}
