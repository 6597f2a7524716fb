package fairness

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// An account is busy while it has worked for longer than allowance, less a tenth of the time since.
// Until then nothing limits how many of its sessions are at work, so the others may wait for as long.
const (
	allowance = 25 * time.Millisecond
	recovery  = 10
)

// work is how long an account has worked lately.
type work struct {
	allowed time.Duration

	mu     sync.Mutex
	amount time.Duration
	at     time.Time
}

func (w *work) add(more time.Duration) (total time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now := time.Now()
	w.amount, w.at = min(max(0, w.amount-now.Sub(w.at)/recovery)+more, 2*w.allowed), now
	return w.amount
}

// cores gives busy accounts their turns. Go's scheduler knows no priorities, so the
// only way to put other work first is to keep some cores free of theirs.
type cores struct {
	each    int          // the most for one account, so that a second one finds a core free
	inRush  int          // the most for all strangers, while many of them are logging in
	waiters atomic.Int64 // turns

	mu       sync.Mutex
	free     int
	holders  []*Turn
	watched  bool // a timer will look for turns that have lapsed
	waiting  []*Account
	served   time.Duration // of the account that was last given a core
	rushEnds time.Time
}

// acquire waits until the turn has a core.
func (c *cores) acquire(ctx context.Context, t *Turn) error {
	q := &t.account.queue
	c.mu.Lock()
	if q.empty() {
		// A rest earns no credit, beyond what an account with few sessions can fall behind between two of its turns.
		q.served = max(q.served, c.served-time.Duration(c.each)*slice)
		c.waiting = append(c.waiting, t.account)
	}
	q.push(t)
	c.waiters.Add(1)
	c.dispatch()
	c.mu.Unlock()

	select {
	case <-t.granted:
		return nil
	case <-ctx.Done():
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	select {
	case <-t.granted:
		return nil
	default:
		c.dequeue(t)
		return ctx.Err()
	}
}

// acquireSpare gives the turn a core that nobody wants, if there is one.
func (c *cores) acquireSpare(t *Turn) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.dispatch()
	spare := c.free > 0 && len(c.waiting) == 0
	if spare {
		c.grant(t)
	}
	return spare
}

// release takes the turn's core, if it still has it.
func (c *cores) release(t *Turn) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if i := slices.Index(c.holders, t); i >= 0 {
		c.takeBack(i)
		c.dispatch()
	}
}

func (c *cores) takeBack(holder int) {
	t := c.holders[holder]
	c.holders = slices.Delete(c.holders, holder, holder+1)
	t.hasCore.Store(false)
	t.account.queue.served += time.Since(t.grantedAt)
	*t.account.queue.running--
	c.free++
}

// dispatch takes back the cores of turns that have lapsed, and hands out those that are free.
func (c *cores) dispatch() {
	now := clock(time.Now())
	for i := len(c.holders) - 1; i >= 0; i-- {
		if c.holders[i].lapses.Load() <= now {
			c.takeBack(i)
		}
	}
	if c.handOut(); len(c.waiting) > 0 && !c.watched {
		c.watched = true
		time.AfterFunc(shortIO, func() {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.watched = false
			c.dispatch()
		})
	}
}

func (c *cores) handOut() {
	for c.free > 0 {
		var next *Account
		for _, a := range c.waiting {
			if *a.queue.running < c.most(a) && (next == nil || a.queue.served < next.queue.served) {
				next = a
			}
		}
		if next == nil {
			return
		}
		t := next.queue.next()
		c.dequeue(t)
		c.served = max(c.served, next.queue.served)
		c.grant(t)
		t.granted <- struct{}{}
	}
}

func (c *cores) most(a *Account) int {
	loggingIn := a.key == strangers || a.key == familiarStrangers
	if loggingIn && time.Until(c.rushEnds) > 0 {
		return c.inRush
	}
	return c.each
}

func (c *cores) noteRush() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.rushEnds = time.Now().Add(overstay)
}

func (c *cores) grant(t *Turn) {
	c.free--
	*t.account.queue.running++
	t.grantedAt = time.Now()
	t.lapseIn(t.grantedAt, overstay)
	t.hasCore.Store(true)
	c.holders = append(c.holders, t)
}

func (c *cores) dequeue(t *Turn) {
	t.account.queue.remove(t)
	if c.waiters.Add(-1); t.account.queue.empty() {
		c.waiting = slices.DeleteFunc(c.waiting, func(other *Account) bool { return other == t.account })
	}
}
