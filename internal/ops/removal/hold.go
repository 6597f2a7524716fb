package removal

import (
	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
)

// awaitsRelease reports whether an account would be erased now, but for a legal hold.
func (k *Keeper) awaitsRelease(r auth.Removed) (held bool, err error) {
	if k.due(r) || r.Erased && !r.Emptied {
		err = k.node.Peek(r.Key, func(l *ledger.Ledger) { held = isHeld(l) })
	}
	return held, err
}

// isHeld passes over the hold of an account that has been emptied. That was lifted first, and an old disk has brought it back.
func isHeld(l *ledger.Ledger) bool { return l.Bin.Held && !(&merge.Account{Ledger: l}).Vacated() }
