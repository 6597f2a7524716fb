package ledger

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Reach is what one side knows of a view's limit, beyond its agreed point. It is empty for most. See package merge's limit.go.
type Reach struct {
	// Known is a UIDNEXT that the peer has too, and Offered is one that it may have.
	Known, Offered mailbox.UID
	// Stored is the bounds that the peer or the registrar is known to hold.
	Stored mailbox.Bounds
	// Upper is where a declaration that the peer is gone has put the view, above its limit; or 0.
	Upper mailbox.UID
	// Unsent says that the peer can't have this view at all.
	Unsent bool
	// Weighed names the last start without the peer whose signs of a rollback have been weighed for it; or 0.
	Weighed uint32
}

// code adds to a folder's record.
func (r *Reach) code(c *codec.Coder) {
	codec.Int(c, 220, &r.Known)
	codec.Int(c, 221, &r.Offered)
	codec.Nested(c, 222, &r.Stored)
	codec.Int(c, 223, &r.Upper)
	codec.Bool(c, 224, &r.Unsent)
	codec.Int(c, 225, &r.Weighed)
}
