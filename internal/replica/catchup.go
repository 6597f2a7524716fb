package replica

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/resync"
	"twinbox.dev/twinbox/internal/store"
)

const (
	// Enough accounts catch up at once to keep the disks and a long link busy. One
	// with many changes counts as several, so that the window also bounds memory.
	catchUpWindow  = 2048
	changesPerSlot = 16
	maxSlots       = 64
	catchUpWorkers = 8

	// An account's changes travel in order, so the largest start first or they would finish last.
	largeBacklog = 16 << 20
)

// catchUp joins every account that was dirty when the link came up, and then tells the
// peer. After an old or empty disk on either side, that is every account.
func (l *link) catchUp(rebuilt bool) {
	r, began := l.r, time.Now()
	r.passFence() // so that the queue has all that was done while apart
	list := r.store.Dirty
	if !rebuilt {
		list = r.store.Accounts
	}

	window := semaphore.NewWeighted(catchUpWindow)
	next := make(chan store.Queued, catchUpWorkers)
	var workers sync.WaitGroup
	for range catchUpWorkers {
		workers.Go(func() {
			for q := range next {
				l.join(q.Account, func() { window.Release(slots(q)) })
			}
		})
	}
	joined := 0
	start := func(q store.Queued) error {
		err := window.Acquire(l.ctx, slots(q))
		if err == nil {
			next <- q
		}
		return err
	}
	err := each(l.ctx, r.store.Dirty, func(q store.Queued) error {
		if q.Bytes < largeBacklog {
			return nil
		}
		return start(q)
	})
	if err == nil {
		err = each(l.ctx, list, func(q store.Queued) error {
			joined++
			return start(q)
		})
	}
	close(next)
	workers.Wait()
	if err == nil {
		err = window.Acquire(l.ctx, catchUpWindow)
	}
	if err != nil {
		l.Close(err)
		return
	}

	l.update(func(s *state) { s.drained = true })
	l.tell(resync.Heartbeat{Drained: true})
	select {
	case <-l.peerDrained:
	case <-l.Done():
		return
	}
	r.log.Info("caught up with the peer", "accounts_sent", joined, "took", time.Since(began).Round(time.Millisecond))
	if !rebuilt {
		if _, err := r.updateDisk(func(d *resync.Disk) error {
			d.Rebuilt, d.Resumed = true, false
			return nil
		}); err != nil {
			l.Close(err)
		}
	}
}

func slots(q store.Queued) int64 { return min(1+q.Changes/changesPerSlot, maxSlots) }

// join starts an account's join, and calls done when it is over. If the link ends first, it never does.
func (l *link) join(name string, done func()) {
	a := l.r.acquire(name)
	defer a.release()
	_, _ = a.step(func(s *state) { // fails only if the server is stopping
		if s.link != l {
			return
		}
		a.Want(false)
		a.waiters = append(a.waiters, &waiter{link: l, ready: a.Settled, done: func(ready bool) {
			if ready {
				done()
			}
		}})
	})
}

func (l *link) awaitPeerDrained() {
	select {
	case <-l.peerDrained:
		l.update(func(s *state) { s.rounds.PeerDrained = true })
	case <-l.Done():
	}
}

// each visits all of a list of accounts that comes in pages.
func each(ctx context.Context, list func(after string) ([]store.Queued, error), visit func(store.Queued) error) error {
	for last := ""; ctx.Err() == nil; {
		page, err := list(last)
		if err != nil || len(page) == 0 {
			return err
		}
		for _, q := range page {
			if err := visit(q); err != nil {
				return err
			}
			last = q.Account
		}
	}
	return ctx.Err()
}
