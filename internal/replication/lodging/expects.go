package lodging

import (
	"slices"
	"time"
)

// awayPatience is how long after a loss a stand-in that doesn't answer is still counted on.
const awayPatience = 10 * time.Minute

// Expects reports whether a stand-in may yet bring a lost disk's changes, for all that this side knows. It uses neither disk nor network.
// One that is away counts for a while. A stream that the witness knows of counts until it has been read, or the operator gives it up.
func (l *Lodger) Expects() bool {
	if missed := l.store.Missed(); missed.Any() && missed.Lodged {
		return true
	}
	standing := l.side.Standing()
	// The store's age outlasts a restart, and takes no notice of the link.
	reborn := standing.Birth+standing.PeerBirth > 0 && time.Duration(l.store.Age()-standing.Latest)*time.Second < awayPatience
	return slices.ContainsFunc(l.readers, func(r *reader) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		declared := standing.PeerGone && (!r.tried.peerGone || time.Since(r.goneAt) < awayPatience)
		return r.reading || (reborn || declared) && r.heard != r.occasionOf(standing)
	})
}
