package lodging

import (
	"slices"
	"time"
)

// awayPatience is how long after a loss a stand-in that doesn't answer is still counted on.
const awayPatience = 10 * time.Minute

// Expects is Reading, but a stand-in that is away counts too for a while. It uses neither disk nor network.
func (l *Lodger) Expects() bool {
	standing := l.side.Standing()
	if !l.followsLoss(standing) || time.Since(standing.Since) >= awayPatience {
		return l.Reading()
	}
	return slices.ContainsFunc(l.readers, func(r *reader) bool {
		r.mu.Lock()
		defer r.mu.Unlock()
		return r.reading || r.heard != occasionOf(standing)
	})
}
