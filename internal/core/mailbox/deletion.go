package mailbox

import "twinbox.dev/twinbox/internal/core/codec"

// Deletion is how a message was when it was deleted. A side that catches up gets only the tombstone, and none of the changes before it.
type Deletion struct {
	At     int64    // in Unix microseconds
	Stamp  Stamp    // of that time, or of a later purge of its body that it knew of
	Marked Stamp    // when it got \Deleted, if it had that
	Flags  []string // the others
	// Apart says that its side could not hear its peer. Granted then has each side's last change to the folder's rights that it knew of.
	Apart   bool
	Granted [2]Stamp
}

// Code implements codec.Record.
func (d *Deletion) Code(c *codec.Coder) {
	codec.Int(c, 1, &d.At)
	codec.Int(c, 2, &d.Stamp)
	codec.Int(c, 3, &d.Marked)
	codec.Strings(c, 4, &d.Flags)
	codec.Bool(c, 5, &d.Apart)
	codec.Int(c, 6, &d.Granted[A])
	codec.Int(c, 7, &d.Granted[B])
}
