package merge

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The directory says which pair owns an account, but it can be put back to an earlier time, and a disk can turn up at any.
// So the fact of INBOX's name says what this pair holds: nothing, a move's copy, or mail that may be nowhere else.

// ErrVacated refuses an import, which would bring back UIDVALIDITYs whose later UIDs only another pair knows.
var ErrVacated = errors.New("this pair has given the account away: see `twinbox account move --assume` and `--reopen` in docs/runbook/grow.md")

func (a *Account) stay() mailbox.Name { return a.Ledger.Name(mailbox.Inbox).Fact }

// Vacated reports whether the account has left this pair. Its numbers begin again from 1, so no client may see it.
func (a *Account) Vacated() bool { return a.stay().Arrival.Vacated }

// Sealed returns the freeze that may have given the account away, so that this copy may be outdated, or "".
func (a *Account) Sealed() string { return a.stay().Sealed() }

// OutrankSeals comes before each freeze, on both sides. It voids an earlier seal that only a lost disk has.
func (a *Account) OutrankSeals() {
	defer a.beginMoving()()
	a.voidSeal()
}

// Seal is a move's last act before the owner changes. It reads no clock, so the next OutrankSeals is later even if it never hears of this.
func (a *Account) Seal(freeze string) { a.sealWith(freeze, a.stay().Seal) }

// SealCopy is Seal for a copy that has been brought as far as a History of the owner's.
func (a *Account) SealCopy(freeze, source string) {
	a.sealWith(freeze, mailbox.Seal{Source: source, Late: a.stay().Late})
}

func (a *Account) sealWith(freeze string, seal mailbox.Seal) {
	defer a.beginMoving()()
	n := a.stay()
	seal.At, seal.Freeze = a.justAbove(max(n.Seal.At, n.Arrival.At)), freeze
	a.setSeal(seal)
}

// Unseal is for a copy that is known not to be outdated.
func (a *Account) Unseal() {
	if a.Sealed() != "" {
		a.voidSeal()
	}
}

func (a *Account) voidSeal() {
	seal := a.stay().Seal
	seal.At, seal.Freeze = a.stamp(), ""
	a.setSeal(seal)
}

func (a *Account) setSeal(seal mailbox.Seal) {
	n := a.stay()
	n.Seal = seal
	a.recordName(n, ours)
}

// OnlyACopy reports whether all that is here was brought by a move, and so may be thrown away if that starts again.
func (a *Account) OnlyACopy() bool {
	n := a.stay()
	return n.Arrival.Copy && n.Used <= n.Arrival.At
}

// Unused reports whether there is nothing here to lose. An account that a move has brought has folders, scripts and UIDs, even with no messages.
func (a *Account) Unused() bool {
	arrival := a.stay().Arrival
	return !a.HasMail() && (arrival.Vacated || arrival.At == 0)
}

// Stay is what one pair's copy says of itself, for the other pair of a move.
type Stay struct {
	// Since is when it came. That is later than on any pair that it came from, whatever the clocks say.
	Since mailbox.Stamp
	// LateMail is when a disk that had turned up last brought mail, or 0. A move copies it.
	LateMail mailbox.Stamp
	// CopiedLateMail is LateMail as the last move brought it, before any late disk of this pair.
	CopiedLateMail mailbox.Stamp
	// Salvaged is INBOX's UIDVALIDITY if the pair has ever lost both disks, which changes that, or if no move has
	// ever come there, as after both machines were rolled back unseen. Otherwise it is 0.
	Salvaged uint32
	// NoGap says that the pair has never lost both disks.
	NoGap bool
	// Sealed says that no client may see it.
	Sealed bool
}

// Arrived reports whether a move has finished its copy. The owner's denies that only if its pair has gone back in time.
func (s Stay) Arrived() bool { return s.Since != 0 && !s.Sealed }

// Stay returns that of the account which the parcel was made from.
func (p *Parcel) Stay() (s Stay) {
	s.NoGap = !p.Salvaged
	for _, n := range p.Names {
		if n.Name == mailbox.Inbox {
			s.Since, s.LateMail, s.Sealed = n.Arrival.At, n.Late, n.Sealed() != ""
			s.CopiedLateMail = n.Seal.Late
		}
	}
	for _, f := range p.Folders {
		if f.ID == mailbox.InboxID && (p.Salvaged || s.Since == 0) {
			s.Salvaged = f.Validity
		}
	}
	return s
}

// Source returns the History of the owner's that a move's copy was last brought up to, or "".
func (p *Parcel) Source() string {
	for _, n := range p.Names {
		if n.Name == mailbox.Inbox && !n.Arrival.Vacated {
			return n.Seal.Source
		}
	}
	return ""
}

// PredatesSalvageOf reports whether another pair has lost both disks, or gone back to before any move came there, since
// one of the two copies was made from the other. What it has now is old, and this copy may be all that is left of the rest.
func (a *Account) PredatesSalvageOf(other Stay) bool {
	return !a.Unused() && other.Salvaged != 0 && other.Salvaged != a.Ledger.Folder(mailbox.InboxID).Validity
}

// CameAfter reports whether a move has brought the account here since it came to another pair.
func (a *Account) CameAfter(other Stay) bool {
	arrival := a.stay().Arrival
	return arrival.Copy && arrival.At > other.Since
}

// HasLateMailBeside reports whether a late disk has brought mail that another pair's copy may lack.
// A later stamp there proves nothing: that pair may have had a late disk of its own.
func (a *Account) HasLateMailBeside(other Stay) bool {
	late := a.stay().Late
	return late != 0 && late != other.LateMail && late != other.CopiedLateMail
}

// noteUsed is for a change by a client or an import.
func (a *Account) noteUsed() {
	if n := a.stay(); a.OnlyACopy() {
		n.Used = a.stamp()
		a.recordName(n, ours)
	}
}

func (a *Account) noteLateMail() {
	n := a.stay()
	n.Late = a.stamp()
	n.Used = n.Late
	a.recordName(n, ours)
}

// beginCopy reports whether a move may write here.
func (a *Account) beginCopy(from Stay) bool {
	if a.Ledger.Clock = max(a.Ledger.Clock, from.Since); a.PredatesSalvageOf(from) {
		return false
	}
	if n := a.stay(); n.Arrival.Vacated && a.Ledger.Messages == 0 {
		n.Arrival.Vacated, n.Arrival.Copy = false, true
		a.arrive(n)
	}
	if !a.OnlyACopy() {
		return false
	}
	a.Unseal()
	return true
}

// Reopen is the operator's word that an account which has left is to be served here all the same. Clients must forget all its UIDs.
func (a *Account) Reopen() {
	if n := a.stay(); n.Arrival.Vacated || n.Sealed() != "" {
		a.Unseal()
		n.Arrival.Vacated = false
		a.arrive(n)
		a.restartApart(true)
	}
}
