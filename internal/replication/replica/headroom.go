package replica

import "sync"

// NearLimit is a folder that will take a new UIDVALIDITY if the sides don't agree on it soon.
type NearLimit struct {
	Account, Folder string
	Fraction        float64 // of the UIDs that it may use until then
}

// headroom has the NearLimit of each account that had one at its last step. It takes millions of messages to get there.
type headroom struct{ accounts sync.Map }

// noteHeadroom ends a step.
func (a *account) noteHeadroom() {
	near := &a.r.headroom.accounts
	folder, fraction := a.rules.NearLimit()
	if fraction == 0 {
		if _, was := near.Load(a.name); was {
			near.Delete(a.name)
		}
		return
	}
	// Once, and again for each tenth.
	if last, was := near.Swap(a.name, NearLimit{a.name, folder, fraction}); !was || int(10*fraction) > int(10*last.(NearLimit).Fraction) {
		a.r.log.Warn("a folder is using up the UIDs that it may issue without the peer: at 100% it gets a new UIDVALIDITY, and clients fetch it again; bring the peer back",
			"account", a.name, "folder", folder, "percent", int(100*fraction))
	}
}

// NearestLimit returns the folder that has least room left, or the zero value if none is short of it.
func (r *Replica) NearestLimit() (nearest NearLimit) {
	for _, value := range r.headroom.accounts.Range {
		if near := value.(NearLimit); near.Fraction > nearest.Fraction {
			nearest = near
		}
	}
	return nearest
}
