package replica

import (
	"context"
	"slices"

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

// errand is some of an account's lacking bodies.
type errand struct {
	lines    []ledger.Lack
	meanSize int64
}

// errand must run in a step.
func (a *account) errand(lines []ledger.Lack) errand {
	return errand{lines, a.Lacking.Bytes / max(1, a.Lacking.Messages)}
}

// pullPressing ends each step. One errand is under way at a time, and the step that ends it starts the next.
func (l *link) pullPressing(a *account) {
	if a.pulling {
		return
	}
	e := a.errand(a.Pressing(pullAtOnce))
	if len(e.lines) == 0 || !l.r.enlist() {
		return
	}
	a.pulling = true
	a.retain()
	go func() {
		defer l.r.workers.Done()
		defer a.release()
		if l.runErrand(a, e, true, func() { a.pulling = false }) {
			return
		}
		sleep.For(l.ctx, l.r.timing.Interval())
		a.mu.Lock()
		a.pulling = false
		a.mu.Unlock()
		_, _ = a.step(func(*state) {}) // to try again, perhaps on another link
	}()
}

// runErrand pulls bodies, and calls then in the step that notes their arrival. It reports
// false instead if it has got no further, as the link has ended or the disk is full.
func (l *link) runErrand(a *account, e errand, urgent bool, then func()) (ok bool) {
	ids := contentsLacking(e.lines)
	pins, err := l.pull(l.ctx, ids, e.meanSize, urgent)
	if err != nil {
		return false
	}
	defer body.ReleaseAll(pins)
	_, err = a.step(func(*state) {
		a.held = pinsByID(ids, pins)
		for _, line := range e.lines {
			a.Arrived(line.Message)
		}
		if ok = !a.Lacks(e.lines[0].Message); ok {
			then()
		}
	})
	return ok && err == nil
}

// pullAccount gets so many of an account's bodies, and reports whether it could.
// The peer's offers have brought most of them already, and then one step does it.
func (l *link) pullAccount(name string, messages int64) bool {
	a := l.r.acquire(name)
	defer a.release()
	for whole := false; !whole && messages > 0; messages -= pullAtOnce / 2 { // new mail must not keep the pass from ending
		var e errand
		if _, err := a.step(func(*state) {
			e = a.errand(slices.DeleteFunc(a.AllLacking(pullAtOnce), func(line ledger.Lack) bool {
				a.Arrived(line.Message)
				return !a.Lacks(line.Message)
			}))
			whole = a.Whole()
		}); err != nil {
			return false
		}
		if !whole && len(e.lines) > 0 && !l.runErrand(a, e, false, func() { whole = a.Whole() }) {
			return false
		}
	}
	return true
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
			if !l.pullAccount(q.Account, q.Lacking.Messages) {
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
