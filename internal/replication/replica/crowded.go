package replica

import (
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/support/contention"
)

// A server leaves half of the processors to its clients, but twenty on one host that each do so leave none.
// So a catch-up pauses while its host is crowded. See journal/bugs/N2-a-busy-host-catches-up.md.
const (
	// A backlog of fewer accounts is over sooner than a pause would be.
	worthPausing = 256
	// The crowd may be none of ours, and never leave, while the backlog is on one disk only.
	longestPause = 2 * time.Second
	pausesEnd    = 30 * time.Second
)

type pauses struct {
	until  atomic.Int64 // a protocol.Moment
	logged sync.Once
}

// allowPauses comes as the link does.
func (l *link) allowPauses(m meeting) {
	backlog := l.r.store.Queue().Accounts + m.theirs.Dirty
	if l.r.opts.HostCrowded != nil && backlog >= worthPausing {
		l.pauses.until.Store(int64(l.r.now() + pausesEnd))
	}
}

// pauseForHost comes before work that no client can come to wait for, unless it closes hurry.
func (l *link) pauseForHost(hurry <-chan struct{}) {
	until := min(l.r.now()+longestPause, time.Duration(l.pauses.until.Load()))
	for l.r.now() < until && l.r.opts.HostCrowded() {
		l.pauses.logged.Do(func() { l.r.log.Info("slowing the catch-up, as the host is short of CPU") })
		select {
		case <-time.After(contention.Glance):
		case <-hurry:
			return
		case <-l.ctx.Done():
			return
		}
	}
}
