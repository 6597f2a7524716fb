package mailbox

import "twinbox.dev/twinbox/internal/core/codec"

// Bounds say how far a folder's UIDNEXT may go. Only a side that has declared its peer gone passes Limit.
type Bounds struct{ Limit, Ceiling UID }

// Plus returns the UID that is so much further, or the last.
func (u UID) Plus(n uint64) UID { return UID(min(uint64(u)+n, uint64(MaxUID))) }

// BoundsAt returns those for an allowance.
func BoundsAt(next UID, allowance uint64) Bounds {
	return Bounds{next.Plus(allowance), next.Plus(2 * allowance)}
}

// Max returns the bounds that are at least as far as both.
func (b Bounds) Max(o Bounds) Bounds { return Bounds{max(b.Limit, o.Limit), max(b.Ceiling, o.Ceiling)} }

// Code implements codec.Record.
func (b *Bounds) Code(c *codec.Coder) {
	codec.Int(c, 1, &b.Limit)
	codec.Int(c, 2, &b.Ceiling)
}

// Turnover is about how many UIDs a folder has used lately: the count halves in a week.
type Turnover struct {
	UIDs uint64
	Day  uint32 // of the count, from 1970
}

// On returns what is left of the count on a day.
func (u Turnover) On(day uint32) Turnover {
	for ; u.Day < day && u.UIDs > 0; u.Day++ {
		u.UIDs = u.UIDs * 29 / 32
	}
	return Turnover{u.UIDs, day}
}

// Max returns the higher count.
func (u Turnover) Max(o Turnover) Turnover {
	day := max(u.Day, o.Day)
	return Turnover{max(u.On(day).UIDs, o.On(day).UIDs), day}
}
