package body

import (
	"context"
	"slices"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// framing is more than a segment without garbage has beside its records, and less than any record.
const framing = 32

// scouring is a call of Scour.
type scouring struct {
	segments map[segment.ID]bool // those that had garbage in its first pass; guarded by collector.running
	done     atomic.Bool
}

// Scour returns once each segment that has any garbage now has been rewritten, as far as it can be read. It keeps to the budget for copies.
func (s *Store) Scour(ctx context.Context) error {
	this := new(scouring)
	s.collector.scouring.Store(this)
	defer s.collector.scouring.Store(nil)
	for {
		if err := s.Collect(ctx); err != nil || this.done.Load() {
			return err
		}
		if !sleep.For(ctx, patience) {
			return ctx.Err()
		}
	}
}

// scour ends a pass that began after the call of Scour.
func (c *collector) scour(ctx context.Context, this *scouring) error {
	away := c.Volumes.away() // it may be back with what was erased; a dead one is emptied if it returns
	all, err := c.survey(ctx)
	if err != nil || away || c.Volumes.away() {
		return err
	}
	if this.segments == nil {
		this.segments = map[segment.ID]bool{}
		for _, u := range all {
			this.segments[u.segment] = u.size-u.live > framing
		}
	}
	due := slices.DeleteFunc(all, func(u usage) bool { return !this.segments[u.segment] || c.isUnread(u.segment) })
	c.budget.refill(c.segments.Bytes())
	done := true
	for _, u := range due {
		if c.budget.left <= 0 || !c.space.canEmpty(u) || c.space.stateOf(u.segment) == volume.Unwritable {
			done = false
			continue
		}
		c.budget.left -= float64(u.live)
		if err := c.evacuate(ctx, []usage{u}, c.Volumes.tierOf); err != nil {
			return err
		}
		if !c.Volumes.away() {
			delete(this.segments, u.segment)
		}
	}
	this.done.Store(done && !c.Volumes.away())
	return nil
}
