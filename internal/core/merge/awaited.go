package merge

import "twinbox.dev/twinbox/internal/core/ledger"

// AwaitAllBodies is for an account whose messages have come in bulk, with no look at which of their bodies are here.
func (a *Account) AwaitAllBodies() {
	for _, m := range a.Ledger.MessagesWhere(func(m *ledger.Message) bool { return !m.Gone && !a.holds(m.Content) }) {
		a.Ledger.Lack(m)
	}
}
