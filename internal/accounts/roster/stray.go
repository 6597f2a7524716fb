package roster

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// markReused has all the mail of a removed account count as stray, if we hear of its name's new owner before the sides have confirmed
// the removal. We may have filed that one's mail with the old one. It takes a peer that has declared us gone.
func markReused(ours, theirs history) {
	newOwners := newOwners(ours, theirs)
	for key, e := range theirs {
		confirmed := e.Seen != 0 || e.Emptied
		if e.gone() && !confirmed && hasOther(newOwners[e.Name], key) {
			e.Unheard = auth.SinceEver
			theirs[key] = e
		}
	}
}

// newOwners returns, by name, the keys that the peer's commands have given a name without our knowledge.
func newOwners(ours, theirs history) map[string][]string {
	keys := map[string][]string{}
	for key, e := range theirs {
		if !e.Began.Equal(ours[key].Began) {
			for _, name := range e.names() {
				keys[name] = append(keys[name], key)
			}
		}
	}
	return keys
}

// reportReused is markReused's counterpart for a rename. That account is in use, so its mail can't be set aside.
func (r *Roster) reportReused(v *view, theirs history) {
	newOwners := newOwners(v.history, theirs)
	for key, e := range theirs {
		name := cmp.Or(v.history[key].Name, auth.NameOf(key))
		if e.gone() || name == e.Name || !hasOther(newOwners[name], key) {
			continue
		}
		if served, found := v.contents.Find(name); found && served.Key() == key {
			r.log.Error("a name got a new owner while the sides were apart, and any mail that this side took for it since is with the earlier one: "+
				"find it in the mail log", "name", name, "earlier_owner", e.Name)
		}
	}
}

func hasOther(keys []string, key string) bool {
	return slices.ContainsFunc(keys, func(other string) bool { return other != key })
}

// markOverruled has all the mail of an account count as stray, if the peer's removal or erasure stands against a command of ours that
// gave it its name, and that the peer may not have heard of. That was in use here, and whoever removed it didn't know.
func markOverruled(ours, theirs history, weAreNew bool) {
	for key, e := range theirs {
		our := ours[key]
		// The peer's later restore or rename hides whether it knew of ours.
		rival := our.wasNamedAgain() && !our.Heard && !our.Began.Equal(e.Began)
		twoPeople := our.isStrangerTo(e) || e.isStrangerTo(our) || weAreNew && our.mayReuseKeyOf(e)
		stands := our.compare(e) < 0 || our.reusesKeyOf(e)
		agreed := our.State == removed && e.State == removed && e.Seen == 0 // keep_removed begins only now
		if e.gone() && stands && (!agreed && (our.Began.After(e.Began) || rival) || twoPeople) {
			e.Unheard = auth.SinceEver
			theirs[key] = e
		}
	}
}
