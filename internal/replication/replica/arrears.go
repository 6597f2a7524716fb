package replica

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/support/amount"
)

// arrears keeps protocol.Arrears.Open on disk for one link. It is written each lease, and as the link ends.
type arrears struct {
	mu      sync.Mutex
	noticed map[string]uint64 // the positions that have yet to come, by account
	any     atomic.Bool       // noticed is not empty
}

// reach is how much of the peer's log an account had at its last step on a link.
type reach struct{ link, position uint64 }

func (d *arrears) hear(g *protocol.Signal) {
	if g.Kind != protocol.Notice || g.Lodges {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.noticed == nil {
		d.noticed = map[string]uint64{}
	}
	d.noticed[g.Account] = max(d.noticed[g.Account], g.Position)
	d.any.Store(true)
}

func (d *arrears) meet(account string, position uint64) {
	if !d.any.Load() {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.noticed[account] <= position {
		delete(d.noticed, account)
		d.any.Store(len(d.noticed) > 0)
	}
}

func (d *arrears) accounts() []string {
	d.mu.Lock()
	defer d.mu.Unlock()
	return slices.Sorted(maps.Keys(d.noticed))
}

// meetNotices follows each step.
func (a *account) meetNotices() {
	if l := a.link; l != nil {
		a.reach = reach{l.id, protocol.Stored(a.rounds)}
		l.arrears.meet(a.name, a.reach.position)
	}
}

// keepArrears outlasts the link by a write.
func (l *link) keepArrears(m meeting) {
	r, backlog := l.r, m.disk.Arrears.Open
	tick := time.NewTicker(r.timing.Lease)
	defer tick.Stop()
	for current, ended := l.current, false; !ended; {
		select {
		case <-current:
			current, backlog = nil, false
		case <-tick.C:
			for _, name := range l.arrears.accounts() { // a notice may have come after its changes
				r.nudge(name, func(*account) {})
			}
		case <-l.ctx.Done():
			ended = true
			l.readers.Wait()
			l.reckonArrears()
		}
		open := backlog || l.arrears.any.Load()
		if r.store.Disk().Arrears.Open != open {
			r.diskMu.Lock()
			if r.store.Disk().Meetings == m.disk.Meetings {
				_ = r.amendDisk(func(d *protocol.Disk) { d.Arrears.Open = open }) // the store has failed, or closed
			}
			r.diskMu.Unlock()
		}
	}
}

// reckonArrears is for a link that has ended.
func (l *link) reckonArrears() {
	for _, name := range l.arrears.accounts() {
		a := l.r.acquireFor(name, toPass)
		a.mu.Lock()
		if a.reach.link == l.id {
			l.arrears.meet(name, a.reach.position)
		}
		a.mu.Unlock()
		a.release()
	}
	if names := l.arrears.accounts(); len(names) > 0 {
		l.r.log.Warn("the link has ended before changes that the peer had given notice of", "accounts", amount.Some(names[:min(len(names), 20)], len(names), "account"))
	}
}

// vouchFor is the last thing before the answer to a change that the peer may lack. lodged says that a third machine has that.
func (c *call) vouchFor(p *protocol.Call, lodged bool) error {
	notice := p.Notice()
	if notice == nil || !c.committed && (p.Need == protocol.ToLook || p.Need == protocol.ToLearn) {
		return nil
	}
	if l := c.r.state.Load().link; l != nil && !lodged && c.r.lodger.HasThirdMachine() { // the first notice may have said that it would
		l.Control.Send(codec.Append(nil, notice))
	}
	return c.r.store.NoteOwnAnswer()
}
