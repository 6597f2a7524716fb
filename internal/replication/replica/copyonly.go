package replica

import (
	"cmp"
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

var errCopyOnly = fmt.Errorf("%w, so each side serves alone, and mail is copied as it allows: repair it", protocol.ErrBadNetwork)

// copyWindow is how many accounts of the queue may await the peer on a copy-only link, and how many may pull bodies. A bad network carries no more.
const copyWindow = 128

// carrying returns the link that carries mail, of either kind, or nil.
func (s *state) carrying() *link { return cmp.Or(s.link, s.copyOnly) }

// allowCopyOnly does nothing during a rebuild, which only a full link can finish.
func (l *link) allowCopyOnly(d protocol.Disk) {
	if d.SelfSufficient() && !l.r.state.Load().rebuilding {
		l.r.side.MayCopyOnly(l.id, l.r.now())
	}
}

// runCopyOnly is run for such a link. Each step sends its account's changes and pulls its bodies, so it only has to step those in the queue.
func (l *link) runCopyOnly() {
	l.Persist()
	l.r.setState(func(s *state) { s.copyOnly = l })
	l.r.log.Warn("copying mail to the peer, but serving alone", "reason", protocol.ErrBadNetwork)
	l.workers.Go(func() { l.fail(l.copyQueue()) })
	l.workers.Go(l.pullInTurn)
	l.workers.Go(func() { l.Calls.Serve(l.answerCopyOnly) })
	l.workers.Go(l.retryAside)
	l.readers.Go(l.receiveAll)
	<-l.Done()
}

func (l *link) copyQueue() error {
	if !l.passFence() {
		return nil
	}
	var accounts errgroup.Group
	accounts.SetLimit(copyWindow)
	err := Each(l.ctx, l.r.store.Dirty, func(q store.Queued) error {
		accounts.Go(func() error { return l.copyAccount(q.Account) })
		return nil
	})
	return cmp.Or(accounts.Wait(), err)
}

// copyAccount returns once the peer has stored the account's changes so far.
func (l *link) copyAccount(name string) error {
	a := l.r.acquire(name)
	defer a.release()
	var stored *signal
	done := l.takeTurn(a, nil)
	_, err := a.step(func(*state) {
		own := a.ledger.Own
		a.rounds.Want(false)
		stored = a.when(func() bool { return a.ledger.Stored >= own || a.rounds.Idle() })
	})
	done()
	if err != nil { // the server is stopping, or the account is set aside
		return nil
	}
	defer a.cancel(stored)
	return await(l.ctx, stored.fired)
}

// roomToPull reports whether another account may pull its pressing bodies. On a full link those are few, and there is always room.
// An account that finds none doesn't wait in memory: its line in the queue brings pullInTurn to it.
func (l *link) roomToPull() (vacate func(), ok bool) {
	select {
	case <-l.copyOnly:
	default:
		return func() {}, true
	}
	select {
	case l.pulls <- struct{}{}:
		return sync.OnceFunc(func() { <-l.pulls }), true
	default:
		l.turnedAway.Store(true)
		return func() {}, false
	}
}

// pullInTurn steps each account that lacks bodies, as there is room, for as long as the link lives.
func (l *link) pullInTurn() {
	visit := func(q store.Queued) error {
		if q.Lacking.Messages == 0 {
			return nil
		}
		select {
		case l.pulls <- struct{}{}:
		case <-l.ctx.Done():
			return l.ctx.Err()
		}
		vacate := sync.OnceFunc(func() { <-l.pulls })
		defer vacate()
		l.r.nudge(q.Account, func(*account) { vacate() }) // the end of the step takes it again
		return nil
	}
	for sleep.For(l.ctx, l.r.timing.Interval()) {
		if l.turnedAway.Swap(false) {
			l.fail(Each(l.ctx, l.r.store.Dirty, visit))
		}
	}
}

// answerCopyOnly takes the one call that such a link carries, which a planned stop makes.
func (l *link) answerCopyOnly(ctx context.Context, request []byte) ([]byte, error) {
	if len(request) == 0 || request[0] != callFetch {
		return nil, ErrApart
	}
	return l.answer(ctx, request)
}
