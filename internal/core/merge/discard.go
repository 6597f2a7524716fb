package merge

import (
	"cmp"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Discard deletes a message whose bytes are lost, on the operator's word, whether or not a view shows it.
func (a *Account) Discard(id mailbox.ID) {
	if m := a.Ledger.Message(id); m != nil && !m.Gone {
		a.buryAs(m, mailbox.Unreadable)
	}
}

// Whoever gives a message up knows nothing of an attempt that another side, or an old disk, has taken with its bytes.
// The tombstone stays final, so whichever side sees the two meet files that attempt anew, as if it had come later.

// lostAttempt comes before a change is merged. It returns the attempt that would thereby be lost, or nil.
func (a *Account) lostAttempt(ch *Change) *mailbox.Message {
	told, held := ch.Message, a.Ledger.Message(ch.Message.ID)
	var attempt *mailbox.Message
	switch {
	case held.GivenUp() && ch.Creates:
		attempt = told
	case held != nil && told.Gone && told.Disposal == mailbox.Unreadable && a.cameHere(held), held != nil && outlivesLoss(&held.Message, told):
		attempt = &held.Message
	}
	if attempt == nil || !soundAttempt(attempt) {
		return nil
	}
	return new(*attempt) // the merge may change it
}

// soundAttempt reports whether a message is an MTA's, and is not known to lack its bytes.
func soundAttempt(m *mailbox.Message) bool {
	return m.Delivered && !m.Gone && !m.Lost() && m.UIDL == ""
}

// outlivesLoss reports whether a tombstone gave up another attempt than m.
func outlivesLoss(m, tombstone *mailbox.Message) bool {
	return soundAttempt(m) && tombstone.Disposal == mailbox.Unreadable && tombstone.Arrived != 0 && tombstone.Arrived != m.Arrived
}

// cameHere reports whether this side has a message's bytes, and got them in a way that the peer may not know of.
func (a *Account) cameHere(m *ledger.Message) bool {
	return (m.Origin > a.Ledger.Stored || m.Losses > 0) && a.holds(m.Content)
}

// fileAnew follows the merge. Both sides derive the same identity.
func (a *Account) fileAnew(m mailbox.Message) {
	delivery := cmp.Or(m.Repeats, m.ID)
	if kept := a.Ledger.Survivor(m.ID); kept != nil && !kept.Gone || a.Delivered(delivery) != nil {
		return
	}
	m.ID, m.Left, m.Losses = delivery, mailbox.Number{}, 0
	a.Ledger.NoteDelivery(a.recordMessage(a.underFreeID(m), true, ours), 0, a.Self.Age)
	a.LastRescue = a.Ledger.Seq
}
