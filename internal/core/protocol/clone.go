package protocol

import "twinbox.dev/twinbox/internal/core/merge"

// takeGuardedly is takeChanges, but what a possible clone's old disk deletes waits in quarantine.
func (a *Account) takeGuardedly(m *Message) {
	if m.Health != merge.Stale || !a.Rules.Self.PeerMayBeClone {
		a.takeChanges(m)
		return
	}
	a.Rules.KeepingDeleted(m.Changes, func(*merge.Account, []merge.Change) { a.takeChanges(m) })
}
