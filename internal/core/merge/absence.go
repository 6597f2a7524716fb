package merge

import (
	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
)

// A machine that starts may be a snapshot, whose first run has used UIDs that only the peer knows of. A start's skip, and a small
// jump, clear only a part of the allowance. Where the start has found a sign of more, neither is counted on. See journal/signs-of-a-rollback.md.

// Absence is those signs, from a start until the next meeting. The zero value has none.
type Absence struct {
	Found   uint32 // when the last was, in Unix seconds
	Seconds uint32 // for which the disk has lain unused
	Copied  bool   // the witness has been put back from a copy, so the time says nothing
}

// Code implements codec.Record.
func (b *Absence) Code(c *codec.Coder) {
	codec.Int(c, 1, &b.Found)
	codec.Int(c, 2, &b.Seconds)
	codec.Bool(c, 3, &b.Copied)
}

// mayHaveUsed reports whether a first run may have used so many of a folder's UIDs. Its turnover may all be one day's.
func (b *Absence) mayHaveUsed(f *ledger.Folder, uids uint64) bool {
	const day = 24 * 60 * 60
	return b.Copied || f.Turnover.UIDs*uint64(b.Seconds)/day > uids
}

// outrunsSkip comes before new mail is numbered, and reports whether the folder must take a new UIDVALIDITY. It does at most once for each such start.
func (b Absence) outrunsSkip(a *Account, f *ledger.Folder) bool {
	if b.Found == 0 || f.Reach.Weighed == b.Found {
		return false
	}
	f.Reach.Weighed = b.Found
	to := a.skipsTo(f)
	if !b.mayHaveUsed(f, uint64(to-min(to, f.Next))) {
		return false
	}
	a.Outrun = append(a.Outrun, f.Name)
	return true
}

// leastValidity returns what new UIDVALIDITYs must exceed, as a first run has had the same counter. It grows with the silence, as
// a skip does, so that two restores differ. It counts from what the peer knows, and stays well within what checkValidities allows.
func (b Absence) leastValidity(l *ledger.Ledger, skip uint64) uint32 {
	const least = ValidityJump / 8
	if b.Found == 0 {
		return 0
	}
	return max(l.AgreedCounter, l.Floor) + least + uint32(least*min(skip, maxExtra)/maxExtra)
}
