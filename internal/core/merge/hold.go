package merge

import (
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Whatever destroys mail asks two questions, and both are answered here: is there anything to lose, and is it under a legal hold?

// ErrHeld refuses to destroy mail.
var ErrHeld = errors.New("the account is under a legal hold: lift that first, with `twinbox account set --release-legal-hold`")

// SetLegalHold begins or lifts the hold. It is a fact, so it reaches the peer, and goes wherever the account's mail does.
func (a *Account) SetLegalHold(held bool) {
	a.writeNote(mailbox.Note{NoteKey: mailbox.NoteKey{Kind: mailbox.LegalHold}, Exists: held})
}

// ReinstateHold takes a hold that began at some stamp, and reports whether that was news.
func (a *Account) ReinstateHold(began mailbox.Stamp) bool {
	hold := a.Ledger.HoldNote()
	if hold.Changed >= began || a.Vacated() {
		return false
	}
	hold.Exists, hold.Changed, a.Ledger.Clock = true, began, max(a.Ledger.Clock, began)
	a.recordNote(hold, ours)
	return true
}

// HoldBegan returns 0 for an account that is under none.
func (a *Account) HoldBegan() mailbox.Stamp {
	if hold := a.Ledger.HoldNote(); hold.Exists {
		return hold.Changed
	}
	return 0
}

// holdIsFull reports whether an account has as much deleted mail as a legal hold may keep.
func (a *Account) holdIsFull() bool {
	return a.Ledger.Bin.Held && a.Self.Bin.MaxHeld > 0 && a.Ledger.Bin.Bytes >= a.Self.Bin.MaxHeld
}

// HasMail reports whether anything would be lost with this copy of the account. Beside live messages, that is those in
// quarantine, on their way to the relay or in the bin, and a hold, a script or a folder that its user has made.
// An account that has left has those three elsewhere, and here they are only what an old disk has retold.
func (a *Account) HasMail() bool {
	l := a.Ledger
	switch {
	case l.Messages+l.Handoffs+l.Bin.Messages > 0:
		return true
	case a.Vacated():
		return false
	}
	return l.Bin.Held || slices.ContainsFunc(l.Notes(mailbox.Script), func(n mailbox.Note) bool { return n.Exists }) ||
		slices.ContainsFunc(l.Folders(), func(f *ledger.Folder) bool { return f.ID() > mailbox.LastDefaultID && f.Fact.Exists })
}

// MayDestroy returns ErrHeld under a legal hold. It passes over that of an
// account which has been emptied: it was lifted or moved away first, and an old disk has brought it back.
func (a *Account) MayDestroy() error {
	if a.Ledger.Bin.Held && !a.Vacated() {
		return ErrHeld
	}
	return nil
}

// Erase is Vacate for an account that no other pair has.
func (a *Account) Erase() error {
	err := a.MayDestroy()
	if err == nil {
		a.Vacate()
	}
	return err
}

// DiscardCopy is Erase for a copy that may have mail which its owner's lacks. The owner's hold covers it too, unless it has been released here since.
func (a *Account) DiscardCopy(ownersHold mailbox.Stamp) error {
	if ours := a.Ledger.HoldNote(); ownersHold != 0 && (ours.Exists || ours.Changed < ownersHold) {
		return ErrHeld
	}
	return a.Erase()
}
