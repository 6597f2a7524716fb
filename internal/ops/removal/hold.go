package removal

import (
	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// awaitsRelease reports whether an account would be erased now, but for a legal hold.
func (k *Keeper) awaitsRelease(r auth.Removed) (held bool, err error) {
	if k.due(r) || r.Erased && !r.Emptied {
		err = k.node.Consult(r.Key, func(a replica.Reader) { held = a.MayDestroy() != nil })
	}
	return held, err
}
