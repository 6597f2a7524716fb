package replica

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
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

// Findings is the outcome of a scrub.
type Findings struct {
	Accounts        int64 `json:"accounts"`         // compared with the peer
	Skipped         int64 `json:"skipped"`          // not compared, for want of the peer
	RepairedFolders int64 `json:"repaired_folders"` // differed, and now have a new UIDVALIDITY
	RepairedBodies  int64 `json:"repaired_bodies"`  // damaged or missing, and fetched from the peer
	LostBodies      int64 `json:"lost_bodies"`      // the same, but the peer had no copy or was away
}

// The background scrub leaves the disk to live mail.
const (
	scrubBytesPerSecond = 8 << 20
	scrubPause          = 10 * time.Millisecond // after each account
)

func (r *Replica) scrub() {
	// The first comes early, or a server that restarts often would never have one.
	for pause := rand.N(r.opts.ScrubInterval/2) + r.opts.ScrubInterval/16; r.sleep(pause); pause = r.opts.ScrubInterval {
		found, err := r.verify(r.ctx, true)
		switch {
		case r.ctx.Err() != nil:
		case err != nil || found.LostBodies > 0:
			r.log.Error("the scrub found trouble", "findings", found, "error", err)
		default:
			r.log.Info("scrubbed", "findings", found)
		}
	}
}

// Verify checks every body on this side against its content id, and compares every
// account that has records here with the peer's copy. It repairs what it can.
func (r *Replica) Verify(ctx context.Context) (Findings, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	if !r.enlist() {
		return Findings{}, store.ErrClosed
	}
	defer r.workers.Done()
	return r.verify(ctx, false)
}

func (r *Replica) verify(ctx context.Context, gently bool) (Findings, error) {
	if err := r.store.Check(ctx); err != nil {
		return Findings{}, err
	}
	var compared, skipped, repaired, lost atomic.Int64
	repairs := r.counts.repairs.Load()
	var pace int64
	var group errgroup.Group
	if group.SetLimit(64); gently {
		pace = scrubBytesPerSecond
	}
	err := each(ctx, r.store.Accounts, func(q store.Queued) error {
		if gently {
			r.sleep(scrubPause)
		}
		group.Go(func() error {
			if r.audit(ctx, q.Account) {
				compared.Add(1)
			} else {
				skipped.Add(1)
			}
			return nil
		})
		return ctx.Err()
	})
	err = cmp.Or(err, group.Wait(), r.opts.Bodies.Scrub(ctx, pace, func(id mailbox.ContentID) {
		if r.repair(ctx, id) {
			repaired.Add(1)
		} else {
			lost.Add(1)
		}
	}))
	r.counts.lostBodies.Store(lost.Load())
	return Findings{compared.Load(), skipped.Load(), r.counts.repairs.Load() - repairs, repaired.Load(), lost.Load()}, err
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
