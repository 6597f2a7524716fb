package ledger

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The peer may have moved a message while this side deleted it. The peer then rescues it, but its disk may be lost
// first. So the tombstone keeps the peer's fact, and holds on to the body, until both sides have agreed on the deletion.

// The peer may also have renamed a folder that this side deletes, and tells nothing of its mail then. So those tombstones keep our own facts,
// with no hold on their bodies. If the peer's disk is lost they stay, as its RENAME may turn up at any time.

// Escape is a deleted message as the peer last told of it, or as a DELETE found it.
type Escape struct {
	mailbox.Message
	Held bool // its body was still here
	// LastCopy says that it was no move that took it out of reach: it is a double, and the peer has deleted the copy that it was dropped for.
	LastCopy bool
	Lasts    bool // beyond the agreement, for as long as its tombstone
}

// Code implements codec.Record.
func (e *Escape) Code(c *codec.Coder) {
	codec.Nested(c, 1, &e.Message)
	codec.Bool(c, 2, &e.Held)
	codec.Bool(c, 48, &e.LastCopy)
	codec.Bool(c, 49, &e.Lasts)
}

// escapeOwner is the identity under which an escape holds its body. It is neither the message's, nor that of its doubted fact.
func escapeOwner(id mailbox.ID) mailbox.ID {
	for i := range id {
		id[i] ^= 0x55
	}
	return id
}

// NoteEscape replaces a tombstone's escape. It does nothing if the deletion is agreed already, unless the escape outlasts that.
func (l *Ledger) NoteEscape(m *Message, e Escape) {
	if m.buried <= l.Covered && !e.Lasts {
		return
	}
	l.DropEscape(m)
	if m.Escape = &e; e.Held {
		l.kv.Link(e.Content, escapeOwner(m.ID))
	}
	l.messages.put(m.ID, m)
}

// DropEscape lets go of the escape of a message, which may be nil or have none.
func (l *Ledger) DropEscape(m *Message) {
	if m == nil || m.Escape == nil {
		return
	}
	if m.Escape.Held {
		l.kv.Unlink(m.Escape.Content, escapeOwner(m.ID))
	}
	m.Escape = nil
	l.messages.put(m.ID, m)
}
