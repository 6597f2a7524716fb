package merge

import "twinbox.dev/twinbox/internal/core/mailbox"

// Discard deletes a message whose bytes are lost, on the operator's word, whether or not a view shows it.
func (a *Account) Discard(id mailbox.ID) {
	if m := a.Ledger.Message(id); m != nil && !m.Gone {
		a.buryAs(m, mailbox.Unreadable)
	}
}
