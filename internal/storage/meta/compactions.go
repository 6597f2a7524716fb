package meta

import (
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble compacts after every second flush, and rewrites all of the next level for that, since the body index has no order of arrival.
// In a rebuild that would be most of what is written. So while its flushes keep coming, compactions wait until many have piled up.
// A pile's depth is how many tables overlap; a read may have to look in each.
const (
	fullPile    = 48 // compactions begin
	clearedPile = 16 // and they wait again
	maxDepth    = 80 // a rebuild waits for them. At 100, Pebble would stall every commit.
	// bulkLull is how long after the last flush a rebuild's writing counts as over.
	bulkLull = 5 * time.Second
)

// Tables end around the shelves, the accounts and the body index, so that no compaction of one takes its neighbour along.
// A rebuild cuts the index in quarters too, or one core would have to clear all of a pile.
var (
	tableEnds     = []string{"B", "a", "b", "c"}
	bulkTableEnds = []string{"B", "a", "b", "b\x40", "b\x80", "b\xc0", "c"}
)

func (c *compactions) spanPolicy(first []byte) (policy pebble.SpanPolicy, end []byte, _ error) {
	ends := tableEnds
	if c.refilling() {
		ends = bulkTableEnds
	}
	for _, end := range ends {
		if string(first) < end {
			return policy, []byte(end), nil
		}
	}
	return policy, nil, nil
}

// compactions is a pebble.CompactionScheduler. But for that waiting, it runs as many as Pebble asks for.
type compactions struct {
	refilling func() bool
	db        *pebble.DB
	wake      chan struct{}
	stop      chan struct{}
	granter   sync.WaitGroup

	mu      sync.Mutex
	running int
	flushed time.Time
	piling  bool
	opened  bool // Pebble's opening would wait for any that had begun
}

func depth(db *pebble.DB) int32 { return db.Metrics().Levels[0].Sublevels }

// CompactionsLag reports whether those are so far behind that a large commit should wait.
func (db *DB) CompactionsLag() bool { return depth(db.pebble) > maxDepth }

func (c *compactions) Register(_ int, db pebble.DBForCompaction) {
	c.db, c.wake, c.stop = db.(*pebble.DB), make(chan struct{}, 1), make(chan struct{})
	c.granter.Go(func() {
		for {
			select {
			case <-c.stop:
				return
			case <-c.wake:
			case <-time.After(time.Second):
			}
			c.lookAtPile()
			c.grant()
		}
	})
}

// begin follows the opening.
func (c *compactions) begin() {
	c.mu.Lock()
	c.opened = true
	c.mu.Unlock()
	c.nudge()
}

func (c *compactions) Unregister() {
	close(c.stop)
	c.granter.Wait()
}

// lookAtPile holds no lock while it asks Pebble, which calls us with its own.
func (c *compactions) lookAtPile() {
	c.mu.Lock()
	limit, busy := int32(clearedPile), time.Since(c.flushed) < bulkLull
	if c.piling {
		limit = fullPile
	}
	c.mu.Unlock()
	piling := busy && c.refilling() && depth(c.db) < limit
	c.mu.Lock()
	defer c.mu.Unlock()
	c.piling = piling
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
	if !c.opened || c.piling || c.running >= c.db.GetAllowedWithoutPermission() {
		return false
	}
	c.running++
	return true
}

func (c *compactions) unreserve() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.running--
}

func (c *compactions) TrySchedule() (bool, pebble.CompactionGrantHandle) { return c.reserve(), c }

// UpdateGetAllowedWithoutPermission follows each flush.
func (c *compactions) UpdateGetAllowedWithoutPermission() {
	c.mu.Lock()
	c.flushed = time.Now()
	c.mu.Unlock()
	c.nudge()
}

// Done implements pebble.CompactionGrantHandle, like the three that follow.
func (c *compactions) Done() {
	c.unreserve()
	c.nudge()
}

func (c *compactions) Started()                                          {}
func (c *compactions) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (c *compactions) CumulativeStats(pebble.CompactionGrantHandleStats) {}

func (c *compactions) nudge() {
	select {
	case c.wake <- struct{}{}:
	default:
	}
}
