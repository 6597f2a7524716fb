package replica

import (
	"context"
	"errors"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

func (r *Replica) retryWindow() ledger.Age {
	return ledger.Age((r.opts.RetryWindow+time.Second-1)/time.Second) + 1 // an age is rounded down
}

// prune drops the tombstones and promotions whose time is up. It waits
// until the sides have caught up: the peer may have lost its disk, and taken a retry on another.
func (r *Replica) prune() {
	window := r.retryWindow()
	for r.sleep(min(max(r.opts.RetryWindow/16, time.Second), time.Minute)) {
		if age, s := r.store.Age(), r.state.Load(); age >= window && s.current {
			r.store.NoteCaughtUp(age)
			if err := r.expire(s.link, age-window); err != nil && !errors.Is(err, store.ErrClosed) {
				r.log.Error("pruning tombstones", "error", err)
			}
		}
	}
}

func (r *Replica) expire(l *link, before ledger.Age) error {
	for last := (store.Reminder{}); ; {
		page, err := r.store.Reminders(last, before)
		if err != nil || len(page) == 0 {
			return err
		}
		// Our word that a deletion is stored may still be in a queue. Without it, the peer's tombstone would take a repeat for a retry.
		if last.Account == "" && !l.AwaitRead(r.ctx) {
			return nil
		}
		last = page[len(page)-1]
		for len(page) > 0 {
			n := slices.IndexFunc(page, func(due store.Reminder) bool { return due.Account != page[0].Account })
			if n < 0 {
				n = len(page)
			}
			// Only its tombstone keeps a handoff from being filed again, however long that has waited.
			if awaited, err := r.store.Awaits(page[0].Account); err != nil {
				return err
			} else if awaited {
				page = page[n:]
				continue
			}
			a := r.acquire(page[0].Account)
			_, err := a.step(func(*state) {
				for _, due := range page[:n] {
					a.ledger.Expire(due.Key, before)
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

// Audit compares one account with the peer's copy, and reports whether it could.
func (r Inside) Audit(ctx context.Context, name string) (compared bool) {
	// Reading a large account takes seconds, so its clients wait for that only if something looks wrong.
	kv, release := r.store.Account(name).Snapshot()
	doubted := len((&merge.Account{Ledger: ledger.Open(kv, 0)}).Unsound()) > 0
	release()
	a := r.acquire(name)
	defer a.release()
	var outcome func() (compared, void bool)
	err := a.whileLinked(ctx, func() (void bool) {
		if a.rounds.Want(false); outcome == nil && a.rounds.Current() {
			outcome = a.rounds.Check(doubted)
		}
		if outcome != nil {
			compared, void = outcome()
		}
		return compared || void || a.rounds.Aside() // the next scrub will get to it
	})
	return err == nil && compared
}

// clearWitness has the witness say that no mark is live, once none has been for a while. This disk can then be replaced with no new UIDs.
func (r *Replica) clearWitness() {
	if await(r.ctx, r.store.Counted()) != nil {
		return
	}
	for {
		noted, live := r.store.MarksNoted(), r.store.Queue().Marked > 0
		if !r.sleep(r.timing.Lease / 2) {
			return
		}
		if !live && r.store.Queue().Marked == 0 && r.state.Load().current {
			r.store.ClearLiveMarks(noted)
		}
	}
}

// keepConfirming tells the store how old a change must be for the peer to have it. Only new work that has left counts
// towards how far the peer is behind, so a lease is allowed for leaving, and for what was left over from the catch-up.
func (l *link) keepConfirming() {
	r := l.r
	for wasSafe := false; sleep.For(l.ctx, r.timing.Lease); {
		standing := l.standing()
		safe := standing.Link == l.id && r.state.Load().safe && len(r.side.Aside()) == 0
		if safe && wasSafe {
			r.store.NoteConfirmed(standing.Behind + r.timing.Lease)
		}
		wasSafe = safe
	}
}
