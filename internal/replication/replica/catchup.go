package replica

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/store"
)

const (
	// Enough accounts catch up at once to keep the processors busy, and on a long link more. Any beyond that would
	// queue ahead of live mail. One with many changes counts as several, so that the window also bounds memory.
	minWindow      = 384
	timePerAccount = 40 * time.Microsecond
	changesPerSlot = 4
	maxSlots       = 64
	catchUpWorkers = 8

	// An account's changes travel in order, so the largest start first or they would finish last.
	largeBacklog = 16 << 20
)

// joins is the accounts that catching up has started to join.
type joins struct {
	*link
	window  *semaphore.Weighted
	slots   int64 // in the window
	next    chan turn
	going   sync.Map // of the accounts' names
	workers sync.WaitGroup
}

// turn is an account, and the length of its backlog.
type turn struct {
	account string
	changes int64
}

func (t turn) slots() int64 { return min(1+t.changes/changesPerSlot, maxSlots) }

func (l *link) startJoins() *joins {
	slots := minWindow + int64(l.roundTrip/timePerAccount)
	j := &joins{link: l, window: semaphore.NewWeighted(slots), slots: slots, next: make(chan turn, 32*catchUpWorkers)}
	for range catchUpWorkers {
		j.workers.Go(func() {
			for t := range j.next {
				l.r.store.GiveWay(l.ctx)
				l.join(t.account, func() {
					j.going.Delete(t.account)
					j.window.Release(t.slots())
				})
			}
		})
	}
	return j
}

// start does nothing if the account is joining already.
func (j *joins) start(t turn) error {
	if _, going := j.going.LoadOrStore(t.account, nil); going {
		return nil
	}
	err := j.window.Acquire(j.ctx, t.slots())
	if err == nil {
		j.next <- t
	}
	return err
}

func (j *joins) finish() error {
	close(j.next)
	j.workers.Wait()
	return j.window.Acquire(j.ctx, j.slots)
}

// catchUp joins every account that was dirty when the link came up, and then tells the
// peer. After an old or empty disk on either side, that is every account.
func (l *link) catchUp(rebuilt bool) {
	r, began := l.r, time.Now()
	if !l.passFence() { // so that the queue has all that was done while apart
		return
	}
	list := r.store.Dirty
	if !rebuilt {
		list = r.store.Accounts
	}

	l.workers.Go(func() { r.store.Warm(l.ctx, l.peerDirty, r.opts.Bodies.Throttle()) })
	j := l.startJoins()
	err := l.backfill.run(j)
	backfilled := time.Since(began)
	if err == nil {
		err = each(l.ctx, r.store.Dirty, func(q store.Queued) error {
			if q.Bytes < largeBacklog {
				return nil
			}
			return j.start(turn{q.Account, q.Changes})
		})
	}
	if err == nil {
		err = each(l.ctx, list, func(q store.Queued) error { return j.start(turn{q.Account, q.Changes}) })
	}
	if err != nil && !errors.Is(err, store.ErrClosed) { // a server that is closing leaves by itself
		l.Close(err)
	}
	if j.finish() != nil || err != nil || l.loose {
		return
	}

	l.update(func(s *state) { s.drained = true })
	l.tell(protocol.Heartbeat{Drained: true})
	select {
	case <-l.peerDrained:
	case <-l.Done():
		return
	}
	r.lease.note(protocol.Present)
	r.log.Info("caught up with the peer", "bodies_took", backfilled.Round(time.Millisecond), "took", time.Since(began).Round(time.Millisecond))
	if !rebuilt {
		if _, err := r.updateDisk(func(d *protocol.Disk) error {
			d.Rebuilt, d.Resumed = true, false
			return nil
		}); err != nil {
			l.Close(err)
		}
	}
}

// join starts an account's join, and calls done when it is over. If the link ends first, it never does.
func (l *link) join(name string, done func()) {
	a := l.r.acquire(name)
	defer a.release()
	_, _ = a.step(func(s *state) { // fails only if the server is stopping
		if s.link != l {
			return
		}
		a.Want(false)
		a.waiters = append(a.waiters, &waiter{link: l, ready: a.CaughtUp, done: func(ready bool) {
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
