package mailbox

import "twinbox.dev/twinbox/internal/core/codec"

// Departure is what a tombstone keeps of its message's MOVE to another account, so that flags can follow.
type Departure struct {
	Account string // by its key
	Handoff ID
	Rights  Rights // the mover's, in the folder that it went to
	// Flags has the changes that have come to light since.
	Flags []Flag
	// UIDL is its fact's, if it left while the sides had no link. It is known by that if it comes back.
	UIDL string
}

// Code implements codec.Record.
func (d *Departure) Code(c *codec.Coder) {
	codec.String(c, 1, &d.Account)
	codec.Array(c, 2, d.Handoff[:])
	codec.Int(c, 3, &d.Rights) // tags 4 and 5 are retired
	codec.List(c, 6, &d.Flags)
	codec.String(c, 7, &d.UIDL)
}

// Forward returns the identity under which its flags wait among the handoffs.
func (d *Departure) Forward() ID { return d.Handoff.derive("forward") }

// FormerUIDL is what POP3 clients knew a message by in an account that it has left.
type FormerUIDL struct {
	Account, UIDL string
	Message       ID // its identity there
}

// Code implements codec.Record.
func (u *FormerUIDL) Code(c *codec.Coder) {
	codec.String(c, 1, &u.Account)
	codec.String(c, 2, &u.UIDL)
	codec.Array(c, 3, u.Message[:])
}
