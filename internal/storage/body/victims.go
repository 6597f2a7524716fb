package body

import (
	"cmp"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/storage/segment"
)

// Evenly spread deletions bring all segments due together. So while there is room, collection
// copies no faster than would rewrite the whole store in copyPeriod. See journal/upkeep-of-a-large-store.md.
const (
	copyPeriod    = 7 * 24 * time.Hour
	leastCopyRate = 8 << 20   // bytes a second
	copySavings   = time.Hour // of budget that was not used is kept
)

// copyBudget is guarded by collector.running.
type copyBudget struct {
	left     float64 // bytes; the last segment may overdraw it
	refilled time.Time
	waiting  map[segment.ID]time.Time // since when each has been put off
}

func (b *copyBudget) refill(stored int64) {
	rate := max(leastCopyRate, float64(stored)/copyPeriod.Seconds())
	b.left = min(b.left+rate*time.Since(b.refilled).Seconds(), rate*copySavings.Seconds())
	b.refilled = time.Now()
}

// afford returns the first victims that it can pay for, and those that cost nothing. It
// adds any that has waited for a whole period, as its garbage may be mail that was erased.
func (b *copyBudget) afford(victims []usage) (chosen []usage) {
	waiting := map[segment.ID]time.Time{}
	for _, u := range victims {
		since := cmp.Or(b.waiting[u.segment], b.refilled)
		if u.live <= 0 || b.left > 0 || time.Since(since) >= copyPeriod {
			b.left -= float64(u.live)
			chosen = append(chosen, u)
		} else {
			waiting[u.segment] = since
		}
	}
	b.waiting = waiting
	return chosen
}

func (u usage) fullness() float64 { return float64(u.live) / float64(max(u.size, 1)) }

// threshold returns the share of a segment that must be garbage. To rewrite an old one on a hot volume would make it young again.
func (c *collector) threshold(id segment.ID, pressed bool) float64 {
	switch {
	case pressed:
		return worthwhileWhenLow
	case c.tiered && c.segments.Age(id) > c.coldAfter/2:
		return worthwhileWhenCold
	}
	return worthwhile
}

// tierOf returns where a segment's bodies belong.
func (vs *Volumes) tierOf(id segment.ID) segment.Tier { return vs.TierFor(vs.s.segments.Age(id)) }

// victims returns the segments to empty now, those first that free the most for each byte copied.
func (c *collector) victims(all []usage) []usage {
	pressed := c.space.low() || c.squeezes.Load() > 0
	due := slices.DeleteFunc(all, func(u usage) bool {
		u.size -= c.padding[u.segment] // a copy would have as much, and a backup would have to take it
		return !u.wastes(c.threshold(u.segment, pressed))
	})
	slices.SortFunc(due, func(a, b usage) int { return cmp.Compare(a.fullness(), b.fullness()) })
	if c.Full() { // each must make room for the next
		slices.SortFunc(due, func(a, b usage) int { return cmp.Compare(a.live, b.live) })
	}
	due = slices.DeleteFunc(due, func(u usage) bool { return c.isUnread(u.segment) })
	if pressed || c.space.excess() > 0 { // garbage must not cost new mail, or the deleted mail that is kept
		return due
	}
	c.budget.refill(c.segments.Bytes())
	chosen := c.budget.afford(due)
	if len(chosen) < len(due) {
		c.Freed(0) // for another pass
	}
	return chosen
}
