package mailbox

import "twinbox.dev/twinbox/internal/core/codec"

// Importing says whether an account is being imported, and since when that has been so. The later word wins.
type Importing struct {
	On bool
	At Stamp
}

// Code implements codec.Record.
func (i *Importing) Code(c *codec.Coder) {
	codec.Bool(c, 1, &i.On)
	codec.Int(c, 2, &i.At)
}

// Max returns the later of two numbers.
func (n Number) Max(o Number) Number {
	if o.Era > n.Era || o.Era == n.Era && o.UID > n.UID {
		return o
	}
	return n
}
