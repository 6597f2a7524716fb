package replica

import (
	"context"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/clock"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// leaseTime is now, for a decision that rests on the lease. The side first hears of the other clocks, which may have counted a suspend.
func (r *Replica) leaseTime() protocol.Moment {
	now := r.now()
	clocks := protocol.Clocks{Day: time.Duration(time.Now().UnixNano())}
	if r.opts.Uptime != nil {
		clocks.Boot = r.opts.Uptime()
	}
	r.side.ReadClocks(now, clocks)
	return now
}

// timeOfDay drives the clock.Record, whether or not autoexpunge is on: it may be turned on later.
type timeOfDay struct {
	ask func(context.Context, clock.Report) (clock.Report, error)

	mu     sync.Mutex
	record clock.Record
	since  time.Time // the start, or the last step
}

func (r *Replica) startClock() {
	t := &r.timeOfDay
	saved, err := r.store.Clock()
	if err != nil || r.store.Recovering() { // the changes that were saved have outlasted the record of their clock
		saved = clock.Record{Open: 1}
	}
	t.record, t.since = saved, time.Now()
	t.record.Start(t.since.Unix())
	r.saveClock(&saved)
	t.ask = Topic(r, "clock", func(_ context.Context, peer clock.Report) (clock.Report, error) {
		ours := r.ReadClock()
		_ = r.compareClock(peer) // the peer comes to the same verdict
		return ours, nil
	})
	r.workers.Go(func() {
		for r.sleep(time.Second) {
			r.saveClock(&saved)
		}
		// The next start doubts all that follows the agreement that it finds, so this one is saved to the second.
		if last := r.ReadClock().Record; last.Differs(saved) || last.Agreed != saved.Agreed {
			_ = r.store.SaveClock(last) // closing the store syncs it; without it, mail only stays for longer
		}
	})
}

func (r *Replica) saveClock(saved *clock.Record) {
	if now := r.ReadClock().Record; now.Differs(*saved) && r.store.SaveClock(now) == nil {
		*saved = now
	}
}

// ReadClock returns the time of day, and which earlier readings of either side's clock are in doubt.
func (r *Replica) ReadClock() clock.Report {
	t := &r.timeOfDay
	t.mu.Lock()
	defer t.mu.Unlock()
	now := time.Now()
	// Without its monotonic reading, a time is compared by the time of day.
	if expected := t.since.Round(0).Add(now.Sub(t.since)); now.Round(0).Sub(expected).Abs() > clock.MaxSkew {
		t.record.Step(expected.Unix(), now.Unix())
		t.since = now
		r.log.Warn("the clock has been set, so autoexpunge may keep mail for longer", "was", expected, "is", now.Round(0))
	}
	return clock.Report{Record: t.record, Now: now.Unix()}
}

func (r *Replica) compareClock(peer clock.Report) error {
	t, now := &r.timeOfDay, r.ReadClock().Now
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.record.Compare(now, time.Since(t.since), peer)
}

// InheritClock comes before a replaced machine's changes are stored, and so is durable with them.
func (r Inside) InheritClock(former clock.Record) error {
	t := &r.timeOfDay
	t.mu.Lock()
	t.record.Inherit(former)
	now := t.record
	t.mu.Unlock()
	return r.store.SaveClock(now)
}

// CompareClocks returns nil if both sides' are known to be right. Each side then knows the other's doubts.
func (r *Replica) CompareClocks(ctx context.Context) error {
	peer, err := r.timeOfDay.ask(ctx, r.ReadClock())
	if err != nil {
		return err
	}
	return r.compareClock(peer)
}

func (l *link) keepComparingClocks() {
	for {
		_ = l.r.CompareClocks(l.ctx) // it matters only to autoexpunge, which says so
		if !sleep.For(l.ctx, time.Minute) {
			return
		}
	}
}
