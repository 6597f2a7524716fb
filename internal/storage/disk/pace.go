package disk

import (
	"slices"
	"sync"
	"time"
)

// Pace remembers how long the last few syncs took.
type Pace struct {
	mu   sync.Mutex
	took [3]time.Duration // oldest first
	last time.Time
}

// Note records a sync.
func (p *Pace) Note(took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.took, p.last = [...]time.Duration{p.took[1], p.took[2], took}, time.Now()
}

// Typical returns the middle one of the last three, so that one bad moment doesn't count.
// That includes a sync that is still running. It is 0 if none has ended within a while.
func (p *Pace) Typical(running, while time.Duration) time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if time.Since(p.last) > while {
		return 0
	}
	took := p.took
	took[0] = max(took[0], running)
	slices.Sort(took[:])
	return took[1]
}
