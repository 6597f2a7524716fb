package replica

import (
	"context"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Facts never wait for their bodies. Each account's ledger lists those that it lacks, and they are pulled here:
// new mail's at once, and the backlog's when the peer has offered what it can in the order of its disk.

const (
	pullAtOnce = 2048 // bodies of one account
	pullWindow = 8192 // and of all, in the backlog
	pullers    = 1024
)

// pullPressing ends each step.
func (l *link) pullPressing(a *account) {
	if a.pulling || len(a.Pressing(1)) == 0 || !l.r.enlist() {
		return
	}
	a.pulling = true
	a.retain()
	go func() {
		defer l.r.workers.Done()
		defer a.release()
		for !l.pullAll(a, true, func() []ledger.Lack { return a.Pressing(pullAtOnce) }) && sleep.For(l.ctx, l.r.timing.Interval()) {
		}
		a.mu.Lock()
		a.pulling = false
		a.mu.Unlock()
		_, _ = a.step(func(*state) {}) // more may have come meanwhile, perhaps on another link
	}()
}

// pullAll pulls what list names in step after step, until that is nothing. It reports false if it has
// got no further, as the link has ended or the disk is full.
func (l *link) pullAll(a *account, urgent bool, list func() []ledger.Lack) bool {
	var lines []ledger.Lack
	var ids []mailbox.ContentID
	var pins []*body.Pin
	for {
		var stuck bool
		var meanSize int64
		_, err := a.step(func(*state) {
			a.held = pinsByID(ids, pins)
			for _, line := range lines {
				a.Arrived(line.Message)
			}
			stuck = len(lines) > 0 && a.Lacks(lines[0].Message)
			lines, meanSize = list(), a.Lacking.Bytes/max(1, a.Lacking.Messages)
		})
		if body.ReleaseAll(pins); err != nil || stuck || len(lines) == 0 {
			return err == nil && !stuck
		}
		ids = contentsLacking(lines)
		if pins, err = l.pull(l.ctx, ids, meanSize, urgent); err != nil {
			return false
		}
	}
}

func contentsLacking(lines []ledger.Lack) []mailbox.ContentID {
	ids := make([]mailbox.ContentID, len(lines))
	for i, line := range lines {
		ids[i] = line.Content
	}
	return ids
}

// pullBacklog goes through the accounts that lack bodies, for as long as the link lives.
func (l *link) pullBacklog() {
	if _, err := l.Calls.Call(l.ctx, []byte{callBackfillOver}); err != nil || await(l.ctx, l.r.store.Counted()) != nil {
		return
	}
	for whole, current := false, false; ; {
		select {
		case <-l.current: // then every fact of the backlog is here
			current = true
		default:
		}
		lacking := l.r.store.Queue().Lacking > 0
		if lacking {
			lacking = !l.pullPass()
		}
		if current && !lacking && !whole {
			whole = true
			close(l.whole)
		}
		rest, event := l.r.timing.Interval(), l.current
		if current {
			event = nil
		}
		if l.r.pause(l.ctx, l.r.state.Load(), event, rest) != nil {
			return
		}
	}
}

// pullPass reports whether it has got every body that was lacking.
func (l *link) pullPass() bool {
	window := semaphore.NewWeighted(pullWindow)
	var accounts errgroup.Group
	accounts.SetLimit(pullers)
	err := each(l.ctx, l.r.store.Dirty, func(q store.Queued) error {
		slots := min(q.Lacking.Messages, pullAtOnce)
		if slots == 0 {
			return nil
		}
		if err := window.Acquire(l.ctx, slots); err != nil {
			return err
		}
		l.r.store.GiveWay(l.ctx)
		accounts.Go(func() error {
			defer window.Release(slots)
			a := l.r.acquire(q.Account)
			defer a.release()
			left := q.Lacking.Messages // so that new mail can't keep the pass from ending
			if !l.pullAll(a, false, func() (lines []ledger.Lack) {
				if left > 0 && !a.Whole() {
					lines, left = a.AllLacking(pullAtOnce), left-pullAtOnce/2
				}
				return lines
			}) {
				return context.Canceled
			}
			return nil
		})
		return nil
	})
	return accounts.Wait() == nil && err == nil
}

// listLost has this side ask for the bodies that the peer calls lost, so that both sides name them to the operator and go on looking.
func (l *link) listLost(messages []*protocol.Message) {
	var ids []mailbox.ContentID
	for _, m := range messages {
		for _, ch := range m.Changes {
			if ch.Message != nil && ch.Message.Lost() {
				ids = append(ids, ch.Message.Content)
			}
		}
	}
	if len(ids) > 0 {
		l.pool.Go(func() {
			pins, _ := l.pull(l.ctx, ids, 0, false) // the scrub will get to them otherwise
			body.ReleaseAll(pins)
		})
	}
}
