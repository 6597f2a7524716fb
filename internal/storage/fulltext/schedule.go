package fulltext

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/mail/backend"
)

const (
	// worthIndexing is the new mail that costs a search a few milliseconds. Each message counts for costOfOpening more than its size.
	worthIndexing, costOfOpening = 1 << 20, 4 << 10

	moment     = 2 * time.Second // lets a burst of changes share a pass
	retryAfter = time.Minute
	day        = 24 * time.Hour
)

// soon and atLeisure are delays for an account with so much mail. They grow as the cost of a pass does, which bounds its share of a core.
func soon(bytes int64) time.Duration {
	return min(moment+time.Duration(bytes>>20)*5*time.Second, time.Hour)
}

func atLeisure(bytes int64) time.Duration {
	return min(moment+time.Duration(bytes>>20)*20*time.Second, day)
}

// An account is one that has an index, or is about to.
type account struct {
	*Index
	name       string
	atDesk     *semaphore.Weighted
	edition    atomic.Int64 // rises after its lexicons have changed
	size       atomic.Int64 // of its files
	leastBytes atomic.Int64 // of mail that it has had since its last pass began

	mu    sync.Mutex
	stage stage
	dueAt time.Time // of the next pass; zero if none is wanted, or it is queued
	timer *time.Timer
}

// An account goes round from resting to queued or hurried to tended, so only one worker has it at a time.
type stage uint8

const (
	resting stage = iota
	queued
	hurried // in the urgent queue, and perhaps in the other too
	tended
	ended // its index is gone, or the server is stopping
)

// tendWithin has the account queued for a pass after a delay, unless it will be sooner.
func (a *account) tendWithin(delay time.Duration) {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := time.Now().Add(delay)
	inQueue := a.stage == queued || a.stage == hurried
	if !inQueue && (a.dueAt.IsZero() || at.Before(a.dueAt)) {
		a.dueAt = at
		a.setTimer()
	}
}

// hurry has the account's next pass come ahead of routine ones. It does nothing during a pass.
func (a *account) hurry() {
	if a.advance(resting, hurried) || a.advance(queued, hurried) {
		a.urgent.add(a)
	}
}

// setTimer is called under the lock.
func (a *account) setTimer() {
	if a.timer != nil {
		a.timer.Stop()
	}
	if a.stage != resting || a.dueAt.IsZero() {
		return
	}
	a.timer = time.AfterFunc(time.Until(a.dueAt), func() {
		if a.advance(resting, queued) {
			a.routine.add(a)
		}
	})
}

// advance reports whether the account was at the first stage.
func (a *account) advance(from, to stage) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.stage != from {
		return false
	}
	if from == resting {
		a.dueAt = time.Time{}
	}
	a.stage = to
	a.setTimer()
	return true
}

func (a *account) pending() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.stage != resting
}

func (a *account) end() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.stage = ended
	a.setTimer()
	a.accounts.CompareAndDelete(a.name, a)
	a.desks.take(a)
}

// takeTurn runs one pass. An account that needs more goes to the back of the queue.
func (a *account) takeTurn(ctx context.Context) {
	a.Mail.GiveWay()
	if !a.advance(hurried, tended) && !a.advance(queued, tended) {
		return // the other worker has come to it first
	}
	p := &pass{account: a, ctx: ctx, turn: backend.Unpaced}
	if a.Share != nil {
		turn, end := a.Share(ctx, a.name)
		defer end()
		p.turn = turn
	}
	if err := p.run(); err != nil && ctx.Err() == nil {
		a.Log.Warn("can't update a search index yet, so the account's searches may be slow", "account", a.name, "error", err)
		a.tendWithin(retryAfter)
	}
	a.weigh()
	if p.unfinished && a.advance(tended, hurried) {
		a.urgent.add(a)
	} else {
		a.advance(tended, resting)
	}
}

type queue struct {
	mu       sync.Mutex
	accounts []*account
	ready    chan struct{} // whoever receives from it takes the first
}

func newQueue() *queue { return &queue{ready: make(chan struct{}, 1)} }

func (q *queue) add(a *account) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.accounts = append(q.accounts, a)
	if len(q.accounts) == 1 {
		q.ready <- struct{}{}
	}
}

// next returns nil once ctx has ended.
func (q *queue) next(ctx context.Context) *account {
	select {
	case <-ctx.Done():
		return nil
	case <-q.ready:
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	a := q.accounts[0]
	q.accounts = q.accounts[1:]
	if len(q.accounts) > 0 {
		q.ready <- struct{}{}
	}
	return a
}
