package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/store"
)

func (r *Replica) retryWindow() ledger.Age {
	return ledger.Age((r.opts.RetryWindow+time.Second-1)/time.Second) + 1 // an age is rounded down
}

// prune drops the tombstones and promotions that have outlived the retry window. It waits
// until the sides have caught up: the peer may have lost its disk, and taken a retry on another.
func (r *Replica) prune() {
	window := r.retryWindow()
	for r.sleep(min(max(r.opts.RetryWindow/16, time.Second), time.Minute)) {
		if age := r.store.Age(); age >= window && r.state.Load().caughtUp() {
			if err := r.expire(age - window); err != nil && !errors.Is(err, store.ErrClosed) {
				r.log.Error("pruning tombstones", "error", err)
			}
		}
	}
}

func (r *Replica) expire(before ledger.Age) error {
	for last := (store.Reminder{}); ; {
		page, err := r.store.Reminders(last, before)
		if err != nil || len(page) == 0 {
			return err
		}
		last = page[len(page)-1]
		for len(page) > 0 {
			n := slices.IndexFunc(page, func(due store.Reminder) bool { return due.Account != page[0].Account })
			if n < 0 {
				n = len(page)
			}
			a := r.acquire(page[0].Account)
			_, err := a.step(func(*state) {
				a.quiet = true
				for _, due := range page[:n] {
					a.Expire(due.Key, before)
					a.kv.Dismiss(due)
				}
			})
			if a.release(); err != nil {
				return err
			}
			page = page[n:]
		}
	}
}

// audit compares one account with the peer's copy, and reports whether it could.
func (r *Replica) audit(ctx context.Context, name string) bool {
	a := r.acquire(name)
	defer a.release()
	var audits int
	return a.linkedWait(ctx, func() { a.Want(false) }, func() bool { return a.Joined() }) &&
		a.linkedWait(ctx, func() {
			if audits = a.Audits; a.Joined() {
				a.Check()
			} else {
				audits = -1 // it is joining again, and the next scrub will get to it
			}
		}, func() bool { return a.Audits > audits }) && audits >= 0
}

// linkedWait runs start in a step and waits for ready, without the bounds
// of a client's call. It reports false if there is no link, or it ends.
func (a *account) linkedWait(ctx context.Context, start func(), ready func() bool) bool {
	outcome := make(chan bool, 1)
	if _, err := a.step(func(s *state) {
		if !s.linked() {
			outcome <- false
			return
		}
		start()
		a.waiters = append(a.waiters, &waiter{s.link, ready, func(ready bool) { outcome <- ready }})
	}); err != nil {
		return false
	}
	select {
	case ok := <-outcome:
		return ok
	case <-ctx.Done():
		return false
	}
}
