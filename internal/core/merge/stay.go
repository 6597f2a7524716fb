package merge

import (
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// The directory says which pair owns an account, but it can be put back to an earlier time, and a disk can turn up at any.
// So the fact of INBOX's name says what this pair holds: nothing, a move's copy, or mail that may be nowhere else.

func (a *Account) stay() mailbox.Name { return a.Name(mailbox.Inbox).Fact }

// Vacated reports whether the account has left this pair. Its numbers begin again from 1, so no client may see it.
func (a *Account) Vacated() bool { return a.stay().Arrival.Vacated }

// OnlyACopy reports whether all that is here was brought by a move, and so may be thrown away if that starts again.
func (a *Account) OnlyACopy() bool {
	n := a.stay()
	return n.Arrival.Copy && n.Used <= n.Arrival.At
}

// LateMail returns when a disk that had turned up last brought mail, or 0. A copy of the account that has all such mail says the same.
func (a *Account) LateMail() mailbox.Stamp { return a.stay().Late }

// LateMail is Account.LateMail.
func (p *Parcel) LateMail() (at mailbox.Stamp) {
	for _, n := range p.Names {
		at = max(at, n.Late)
	}
	return at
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
func (a *Account) beginCopy() bool {
	if n := a.stay(); n.Arrival.Vacated && a.Messages == 0 {
		n.Arrival.Vacated, n.Arrival.Copy = false, true
		a.arrive(n)
	}
	return a.OnlyACopy()
}

// Reopen is the operator's word that an account which has left is to be served here all the same. Clients must forget all its UIDs.
func (a *Account) Reopen() {
	if n := a.stay(); n.Arrival.Vacated {
		n.Arrival.Vacated = false
		a.arrive(n)
		a.restart()
	}
}
