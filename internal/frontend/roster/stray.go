package roster

import (
	"slices"

	"twinbox.dev/twinbox/internal/frontend/auth"
)

// markReused has all the mail of a removed account count as stray, if we hear of its name's new owner before the sides have confirmed
// the removal. We may have filed that one's mail with the old one. It takes a peer that has declared us gone, or that has 1.0.0.
func markReused(ours, theirs history) {
	newOwners := map[string][]string{}
	for key, e := range theirs {
		if !e.Began.Equal(ours[key].Began) {
			for _, name := range e.names() {
				newOwners[name] = append(newOwners[name], key)
			}
		}
	}
	for key, e := range theirs {
		confirmed := e.Seen != 0 || e.Emptied
		if e.gone() && !confirmed && slices.ContainsFunc(newOwners[e.Name], func(other string) bool { return other != key }) {
			e.Unheard = auth.SinceEver
			theirs[key] = e
		}
	}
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
