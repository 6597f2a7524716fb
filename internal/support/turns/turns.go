// Package turns bounds how much background work runs at once, and lowers that bound while live work is late.
// Go's scheduler has no priorities, so doing less at once is the only way to give way. See journal/workers-follow-the-acks.md.
package turns

import (
	"sync"
	"time"
)

const (
	// Live work is late once it has taken slack more than lateFactor times the quickest has.
	// So a long link or a slow disk, which fewer workers wouldn't help, makes nothing late.
	lateFactor = 3
	slack      = 20 * time.Millisecond
	// quickestLasts is how long the quickest is remembered at least, and half of how long at most.
	quickestLasts = 10 * time.Second
	// rest is how long a turn is withheld. So each takes two late answers a second to stay so.
	rest = 500 * time.Millisecond
)

// Turns is safe for concurrent use.
type Turns struct {
	taken chan struct{}
	spare int // how many may be withheld

	mu       sync.Mutex
	owed     int // they will be withheld as they end
	withheld int
	cutAt    time.Time        // when one was last owed
	quickest [2]time.Duration // in this period and the last; 0 for none
	period   time.Time        // when this one began
}

// New returns so many turns. At least two, and three in eight, stay in use, as what waits for them has only one copy.
func New(most int) *Turns {
	return &Turns{taken: make(chan struct{}, most), spare: max(0, most-max(2, (most*3+7)/8))}
}

// Take waits for a turn, or until hurry is closed. Call done, once, when the work is.
func (t *Turns) Take(hurry <-chan struct{}) (done func()) {
	select {
	case t.taken <- struct{}{}:
		return t.end
	case <-hurry:
		return func() {}
	}
}

func (t *Turns) end() {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.owed == 0 {
		<-t.taken
		return
	}
	t.owed--
	t.withheld++
	time.AfterFunc(rest, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.withheld--
		<-t.taken
	})
}

// Answered takes live work that has just ended, and reports whether that has cost the background a turn.
func (t *Turns) Answered(began time.Time) (cut bool) {
	now := time.Now()
	took := max(now.Sub(began), time.Nanosecond)
	t.mu.Lock()
	defer t.mu.Unlock()
	if now.Sub(t.period) >= quickestLasts {
		t.quickest, t.period = [2]time.Duration{took, t.quickest[0]}, now
	}
	t.quickest[0] = min(t.quickest[0], took)
	quickest := t.quickest[0]
	if t.quickest[1] != 0 {
		quickest = min(quickest, t.quickest[1])
	}
	// What began before the last cut says nothing of whether that was enough.
	return took > lateFactor*quickest+slack && began.After(t.cutAt) && t.cut(now)
}

// Cut is for late work that was answered elsewhere, and has waited for this machine too.
func (t *Turns) Cut() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cut(time.Now())
}

func (t *Turns) cut(now time.Time) bool {
	running := len(t.taken) - t.withheld
	if running <= t.owed || t.owed+t.withheld == t.spare {
		return false
	}
	t.owed++
	t.cutAt = now
	return true
}
