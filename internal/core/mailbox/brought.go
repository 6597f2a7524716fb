package mailbox

import "twinbox.dev/twinbox/internal/core/codec"

// Brought is on a fact that a move between pairs has written. A move stamps all anew, so as to beat what an old disk of this pair
// remembers. AsOf keeps the stamp that the fact had, against which a change counts that the pair had never heard of.
type Brought struct{ At, AsOf Stamp }

// Original returns what one of the fact's stamps would be if the account had never moved.
func (b Brought) Original(s Stamp) Stamp {
	if s <= b.At {
		return b.AsOf
	}
	return max(s, b.AsOf+1) // the last pair's clock may have been ahead
}

// Hides reports whether only the move's stamp, held, keeps a change from winning.
func (b Brought) Hides(held, change Stamp) bool { return b.At != 0 && held <= b.At && change > b.AsOf }

// Max returns the later move's.
func (b Brought) Max(other Brought) Brought {
	if other.At > b.At || other.At == b.At && other.AsOf > b.AsOf {
		return other
	}
	return b
}

// Code implements codec.Record.
func (b *Brought) Code(c *codec.Coder) {
	codec.Int(c, 1, &b.At)
	codec.Int(c, 2, &b.AsOf)
}
