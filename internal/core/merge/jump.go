package merge

import (
	"math/bits"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A lost disk may have shown numbers that nobody remembers, but no side ever goes this
// far beyond what its peer knows. So after a jump, all numbers are new. UIDs are mostly spared it; see leap.go.
const (
	jump         = 1 << 24 // UIDs and modseqs
	ValidityJump = 1 << 20
)

// UnwitnessedExtra is for a loss of the witness too. Nobody can then say that the lost side had not declared its peer gone, and jumped.
const UnwitnessedExtra = jump

// maxExtra leaves a jump room to clear MaxUnagreed numbers on top of a lost side's extra.
const maxExtra = jump / 4

// ExtraAfter returns how much further a side jumps that has not heard the lost machine for so many seconds.
//
// That machine may have replaced this one meanwhile, and so have jumped from the same numbers. This later jump must clear
// all that it has used since. The extra grows by a turn of both lanes for each second at first, and then by the
// same amount for each doubling of the time, for 97 days. It uses no floats, as both sides must get the same.
func ExtraAfter(seconds uint32) uint64 {
	const firstSpan, doublings = 128, 16
	const perDoubling = maxExtra / doublings
	t := uint64(seconds) + firstSpan
	whole := uint64(bits.Len64(t/firstSpan) - 1)
	span := uint64(firstSpan) << whole
	return min(whole*perDoubling+(t-span)*perDoubling/span, maxExtra)
}

// takeOwed returns how far the numbers have yet to go for the pair's losses, and notes that they have.
func (a *Account) takeOwed() (distance uint64, l leap) {
	jumped, extra := max(a.Ledger.Jumped, a.Self.Harmful), max(a.Ledger.Extra, a.Self.Extra)
	distance = WideDistance(jumped-a.Ledger.Jumped, extra-a.Ledger.Extra)
	a.Ledger.Jumped, a.Ledger.Extra = jumped, extra
	return distance, a.takeLeap(distance)
}

// jumpAll goes as far as is owed, and at least a distance.
func (a *Account) jumpAll(least uint64) {
	distance, l := a.takeOwed()
	if distance = max(distance, least); distance == 0 {
		a.Audit() // the peer may be waiting for a join
		return
	}
	a.jumpBy(distance, l)
}

// jumpBy moves modseqs and UIDVALIDITYs by a distance, and UIDs by a leap.
func (a *Account) jumpBy(distance uint64, l leap) {
	a.Ledger.Floor = max(a.Ledger.Floor, a.Ledger.Counter) + uint32(distance/(jump/ValidityJump))
	a.Ledger.Counter = a.Ledger.Floor
	for _, f := range a.Ledger.Folders() {
		skipped, l := takeSkipped(f, distance), l
		l.wide -= min(skipped, l.wide%jump)
		a.jumpUIDs(f, l)
		f.ModSeq += mailbox.ModSeq(distance - skipped)
		f.Horizon = f.ModSeq // nobody remembers what the lost disk showed and we lack
		a.Ledger.Touch(f)
	}
	if !a.peerShowsNothing() {
		a.countJumps((distance + jump - 1) / jump)
	}
}

// skipUnheard comes before new mail is numbered; see Births.Skip.
func (a *Account) skipUnheard(f *ledger.Folder) {
	if a.Self.Skip == 0 {
		return
	}
	next := max(f.Next, a.skipsTo(f))
	uids := uint64(next - f.Next)
	modseq := max(f.ModSeq+mailbox.ModSeq(uids), f.Agreed.ModSeq+mailbox.ModSeq(a.Self.Skip))
	f.Unagreed += uint64(modseq - f.ModSeq)
	f.Next, f.ModSeq, f.Skipped = next, modseq, f.Skipped+uids
}

// passDropped comes before a folder is shown; see Self.Dropped. Clients may know modseqs and flags that this disk doesn't, so it
// goes past those, and has them read all flags again. UIDNEXT stays: above a UID that only the peer has, it would hide that message for good.
func passDropped(a *Account, f *ledger.Folder) {
	past := f.Agreed.ModSeq + mailbox.ModSeq(a.Self.Skip)
	if !a.Self.Dropped || a.Stance != Apart || a.Self.Skip == 0 || f.Restamped >= past {
		return
	}
	modseq := max(f.ModSeq+1, past)
	f.Unagreed += uint64(modseq - f.ModSeq)
	f.ModSeq, f.Restamped, f.Horizon = modseq, modseq, modseq
	a.Ledger.Touch(f)
}

// takeSkipped returns how much of a distance a folder has gone already. Its skip and the extra stand for the same time, which the
// lost machine counts only once if it returns. The whole jumps are never shortened, as they clear what that machine has shown.
func takeSkipped(f *ledger.Folder, distance uint64) uint64 {
	gone := min(f.Skipped, distance%jump)
	f.Skipped -= gone
	return gone
}

// overtake puts all our numbers above any that a lost disk may have shown, which are within a distance.
func (a *Account) overtake(distance uint64, l leap) {
	a.Ledger.Mark++
	for _, f := range a.Ledger.Folders() {
		for _, e := range a.Ledger.Entries(f, f.Agreed.Next, mailbox.MaxUID) { // to be numbered again
			a.log(ledger.Change{Message: e.Message, To: f.ID()}, theirs)
		}
	}
	a.withdrawMoved(true)
	a.jumpBy(distance, l)
	a.withdrawUnagreed()
}

// foresee does now what the peer's rebuild would do, so that the numbers shown until then can stay.
func (a *Account) foresee() {
	a.Ledger.Declared = a.Self.Declared
	a.overtake(jump+a.Self.Advance, a.earlyLeap())
}

// Overtake deals with the harmful losses of the peer's disk that have come to light. It is due
// before the account's rebuild, and before a leader shows anything while that is still to come.
func (a *Account) Overtake() {
	harmful := a.Self.Harmful
	foreseen := a.Ledger.Jumped+1 == harmful && a.Self.Foreseen == harmful && a.Ledger.Declared == a.Self.Declared
	owed, l := a.takeOwed()
	switch gone := min(owed, jump+a.Self.Advance); {
	case foreseen:
		l.wide -= min(l.wide, a.earlyLeap().wide)
		if owed > gone || l != (leap{}) {
			a.jumpBy(owed-gone, l)
		}
	case owed > 0:
		a.overtake(owed, l)
	}
}
