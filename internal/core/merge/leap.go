package merge

import (
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Modseqs and UIDVALIDITYs always jump wide, as no client minds. This file says where UIDs go on.

// WideDistance is how far the numbers jump for so many losses.
func WideDistance(losses uint32, extra uint64) uint64 { return uint64(losses)*jump + extra }

// leap is how far UIDs go.
type leap struct {
	early  uint64 // a declaration goes to the limit for this allowance
	passed uint64 // a rebuild goes so far, and at least to the ceiling
	wide   uint64 // for the losses that nobody has vouched for
}

// takeLeap returns the UIDs' part of a distance that is owed, and notes that they have gone it.
func (a *Account) takeLeap(distance uint64) (l leap) {
	self, head := &a.Self.Limits, &a.Ledger.Head
	spared := self.Spared - min(self.Spared, max(head.Spared, self.Unspared))
	l = leap{passed: self.Passed - min(self.Passed, head.Passed), wide: distance - min(distance, spared)}
	head.Spared, head.Passed = max(head.Spared, self.Spared), max(head.Passed, self.Passed)
	return l
}

// earlyLeap is the last declaration's.
func (a *Account) earlyLeap() leap {
	if early := a.Self.Limits.Early; early != 0 {
		return leap{early: early}
	}
	return leap{wide: jump + a.Self.Advance}
}

// land moves a folder's next UID. It counts from the highest that the lost side may have counted from.
func (a *Account) land(f *ledger.Folder, l leap) {
	r := &f.Reach
	from := max(f.Agreed.Next, r.Known, r.Offered, a.outside(f, true))
	if r.Unsent {
		from = f.Next
	}
	if neverShared := r.Unsent && f.Agreed.Next == 0; neverShared && l.wide > 0 {
		l = leap{passed: max(l.passed, 2*LeastAllowance(true))}
	}
	if l.early > 0 {
		r.Upper = max(from.Plus(l.early), f.Bounds.Limit)
		f.Next = max(f.Next, r.Upper)
		return
	}
	if l.passed > 0 {
		from = max(from.Plus(l.passed), f.Bounds.Ceiling)
	}
	f.Next = max(max(f.Next, from).Plus(l.wide), f.Bounds.Ceiling)
	// If the account has had no records, the peer works out the same. Otherwise it has nothing of it.
	r.Known, r.Upper = from.Plus(l.wide), 0
}

// skipsTo returns where new numbers begin after a start without the peer. That is a quarter of the allowance on, and up to
// a half as the silence grows, so that two runs from one snapshot differ. It counts from one place, so skips don't add up.
func (a *Account) skipsTo(f *ledger.Folder) mailbox.UID {
	if a.Self.Skip == 0 {
		return 0
	}
	if a.Self.Limits.Obeys == 0 {
		return f.Agreed.Next.Plus(a.Self.Skip)
	}
	from := max(a.known(f), f.Reach.Upper)
	reach := a.reach(f)
	room := min(a.allowance(f, 0), uint64(reach-min(reach, from)))
	least := room / 4
	more := least - min(least, 2*mailbox.BlockUIDs) // which leaves room for rounding to our lane
	skip := least + more*min(a.Self.Skip, maxExtra)/maxExtra

	// Only the half in our lane is counted, or two skips could be rounded to one block.
	first := a.inLane(from)
	into := uint64(first-1)%mailbox.BlockUIDs + skip/2
	return (first - (first-1)%mailbox.BlockUIDs).Plus(into/mailbox.BlockUIDs*2*mailbox.BlockUIDs + into%mailbox.BlockUIDs)
}

// beginAfresh follows the operator's override of a disk that has every account.
func (a *Account) beginAfresh() {
	afresh := a.Self.Limits.Afresh
	if afresh != 0 && a.Ledger.Afresh != afresh && a.Health() == Sound {
		a.Ledger.Afresh = afresh
		a.EndImporting()
		a.restart()
	}
}
