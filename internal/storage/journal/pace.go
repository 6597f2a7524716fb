package journal

import (
	"sync/atomic"
	"time"
)

// Busy processors make most syncs look slow, but not all. So one that is quick outweighs any number that were not.
const (
	slowSync  = 2 * time.Millisecond
	slowSpell = 100 * time.Millisecond
)

// pace is how long the slow syncs have taken since the last quick one.
type pace struct{ slow atomic.Int64 }

func (p *pace) note(took time.Duration) {
	if took < slowSync {
		p.slow.Store(0)
	} else {
		p.slow.Add(int64(took))
	}
}

// Slow implements Tickets.
func (q *tickets) Slow() bool { return time.Duration(q.pace.slow.Load()) >= slowSpell }
