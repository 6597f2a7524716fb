package store

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// Pebble compacts after every second flush, and rewrites all of the next level for that, since the body index has no order of arrival.
// In a rebuild that would be most of what is written. So while tables keep coming, compactions wait until many have piled up.
const (
	maxPile = 48 // flushes, of which each commit of tables makes two; a read may have to look in each
	// maxDepth is how many tables may overlap before a rebuild waits for compactions. At 100, Pebble would stall every commit.
	maxDepth = 64
	// bulkLull is how long after the last flush a rebuild's writing counts as over.
	bulkLull = 2 * time.Second
)

// compactions is a pebble.CompactionScheduler. But for that waiting, it runs as many as Pebble asks for.
type compactions struct {
	db      pebble.DBForCompaction
	wake    chan struct{}
	stop    chan struct{}
	granter sync.WaitGroup

	mu        sync.Mutex
	running   int
	pile      int // flushes since Pebble last had nothing to compact
	bulkUntil time.Time
}

// AwaitCompactions waits while those are far behind. It comes before a large commit that no client waits for.
func (s *Store) AwaitCompactions(ctx context.Context) {
	for s.Err() == nil && s.db.Metrics().Levels[0].Sublevels > maxDepth && sleep.For(ctx, glance) {
	}
}

// noteBulk comes before Pebble takes tables.
func (c *compactions) noteBulk() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bulkUntil = time.Now().Add(bulkLull)
}

func (c *compactions) Register(_ int, db pebble.DBForCompaction) {
	c.db, c.wake, c.stop = db, make(chan struct{}, 1), make(chan struct{})
	c.granter.Go(func() {
		for {
			select {
			case <-c.stop:
				return
			case <-c.wake:
			case <-time.After(bulkLull / 2):
			}
			c.grant()
		}
	})
}

func (c *compactions) Unregister() {
	close(c.stop)
	c.granter.Wait()
}

// grant starts the compactions that were refused earlier.
func (c *compactions) grant() {
	for c.reserve() {
		waiting, _ := c.db.GetWaitingCompaction()
		if !waiting || !c.db.Schedule(c) {
			c.unreserve()
			return
		}
	}
}

func (c *compactions) reserve() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	piling := c.pile < maxPile && time.Now().Before(c.bulkUntil)
	if piling || c.running >= c.db.GetAllowedWithoutPermission() {
		return false
	}
	c.running++
	return true
}

// unreserve is for a grant that Pebble has no use for.
func (c *compactions) unreserve() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running--
	if c.running == 0 {
		c.pile = 0
	}
}

func (c *compactions) TrySchedule() (bool, pebble.CompactionGrantHandle) { return c.reserve(), c }

// UpdateGetAllowedWithoutPermission follows each flush.
func (c *compactions) UpdateGetAllowedWithoutPermission() { c.change(&c.pile, +1) }

// Done implements pebble.CompactionGrantHandle, like the three that follow.
func (c *compactions) Done() { c.change(&c.running, -1) }

func (c *compactions) Started()                                          {}
func (c *compactions) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (c *compactions) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (c *compactions) change(count *int, by int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	*count += by
	select {
	case c.wake <- struct{}{}:
	default:
	}
}
