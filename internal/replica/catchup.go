package replica

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/ferry"
	"twinbox.dev/twinbox/internal/mailbox"
	"twinbox.dev/twinbox/internal/resync"
	"twinbox.dev/twinbox/internal/segment"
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

	offerSize = 256
)

// joins is the accounts that catching up has started to join.
type joins struct {
	*link
	window  *semaphore.Weighted
	next    chan store.Queued
	going   sync.Map // of the accounts' names
	workers sync.WaitGroup
}

func (l *link) startJoins() *joins {
	j := &joins{link: l, window: semaphore.NewWeighted(catchUpWindow), next: make(chan store.Queued, catchUpWorkers)}
	for range catchUpWorkers {
		j.workers.Go(func() {
			for q := range j.next {
				l.join(q.Account, func() {
					j.going.Delete(q.Account)
					j.window.Release(slots(q))
				})
			}
		})
	}
	return j
}

// start does nothing if the account is joining already. While a client pulls one forward, each of
// its bodies looks like the last to the sweep, and that one account would fill the window.
func (j *joins) start(q store.Queued) error {
	if _, going := j.going.LoadOrStore(q.Account, nil); going {
		return nil
	}
	err := j.window.Acquire(j.ctx, slots(q))
	if err == nil {
		j.next <- q
	}
	return err
}

func (j *joins) finish() error {
	close(j.next)
	j.workers.Wait()
	return j.window.Acquire(j.ctx, catchUpWindow)
}

// sweep sends the bodies that arrived while the peer was away, in the order in which they lie on
// disk: account by account, each would cost a read of its own. An account joins once its last has gone.
func (j *joins) sweep() error {
	offers, ctx := errgroup.WithContext(j.ctx)
	offers.SetLimit(ferry.MaxOffers)
	for last := (store.Unsent{}); ctx.Err() == nil; {
		page, err := j.r.store.Unsent(last)
		if err != nil || len(page) == 0 {
			return cmp.Or(offers.Wait(), err)
		}
		for some := range slices.Chunk(page, offerSize) {
			offers.Go(func() error { return j.offer(ctx, some) })
		}
		last = page[len(page)-1]
	}
	return cmp.Or(offers.Wait(), j.ctx.Err())
}

func (j *joins) offer(ctx context.Context, unsent []store.Unsent) error {
	var ids, doubtful []mailbox.ContentID
	var complete []store.Queued
	where := map[mailbox.ContentID]segment.Location{}
	for _, u := range unsent {
		backlog, err := j.r.store.Backlog(u.Account)
		if err != nil {
			return err
		}
		if backlog.Messages == 0 {
			continue // a client has pulled the account forward
		}
		if where[u.Content] = u.At; backlog.Changes > backlog.Messages {
			doubtful = append(doubtful, u.Content) // one of the other changes may have deleted it
		} else {
			ids = append(ids, u.Content)
		}
		if u.Nth >= backlog.Messages {
			complete = append(complete, store.Queued{Account: u.Account, Backlog: backlog})
		}
	}
	used, err := j.r.opts.Bodies.InUse(doubtful)
	if ids = append(ids, used...); err == nil && len(ids) > 0 {
		at := make([]segment.Location, len(ids))
		for i, id := range ids {
			at[i] = where[id]
		}
		err = j.ferry.Offer(ctx, ids, at)
	}
	for _, q := range complete {
		if err == nil {
			err = j.start(q)
		}
	}
	if err != nil {
		return err
	}
	return j.r.store.Sent(unsent)
}

// catchUp joins every account that was dirty when the link came up, and then tells the
// peer. After an old or empty disk on either side, that is every account.
func (l *link) catchUp(rebuilt bool) {
	r, began := l.r, time.Now()
	r.passFence() // so that the queue has all that was done while apart
	list := r.store.Dirty
	if !rebuilt {
		list = r.store.Accounts
	}

	j := l.startJoins()
	err := j.sweep()
	swept := time.Since(began)
	if err == nil {
		err = each(l.ctx, r.store.Dirty, func(q store.Queued) error {
			if q.Bytes < largeBacklog {
				return nil
			}
			return j.start(q)
		})
	}
	if err == nil {
		err = each(l.ctx, list, j.start)
	}
	if err != nil && !errors.Is(err, store.ErrClosed) { // a server that is closing leaves by itself
		l.Close(err)
	}
	if j.finish() != nil || err != nil {
		return
	}

	l.update(func(s *state) { s.drained = true })
	l.tell(resync.Heartbeat{Drained: true})
	select {
	case <-l.peerDrained:
	case <-l.Done():
		return
	}
	r.log.Info("caught up with the peer", "bodies_took", swept.Round(time.Millisecond), "took", time.Since(began).Round(time.Millisecond))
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
