package deleted

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/support/waits"
)

// Each side bins what it sees deleted. That leaves out mail that came and went before it crossed, and all that a lost disk had.
// The rules list such an account, on disk, and this side reads the peer's bin once all live mail has crossed.

// missedBins is how long that has been due.
type missedBins struct {
	mu             sync.Mutex
	taken, waiting time.Time // the oldest that the running pass covers, and that it doesn't
	more           waits.Bell
	cursors        sync.Map     // account -> *binFetch, for large bins
	restarts       atomic.Int64 // adding to it ends them all, and those that a pass is using too
}

// longAgo dates what a catch-up or a rebuild has left, which gets no moment to cross before the pair counts as unsafe.
var longAgo = time.Unix(1, 0)

func earlier(x, y time.Time) time.Time {
	if x.IsZero() || !y.IsZero() && y.Before(x) {
		return y
	}
	return x
}

func (m *missedBins) note(since time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting = earlier(m.waiting, since)
	m.more.Ring()
}

// since returns the zero time if nothing is due.
func (m *missedBins) since() time.Time {
	m.mu.Lock()
	defer m.mu.Unlock()
	return earlier(m.taken, m.waiting)
}

// pass runs copyAll, which covers all that has been noted so far.
func (m *missedBins) pass(copyAll func() error) error {
	m.mu.Lock()
	m.taken, m.waiting = earlier(m.taken, m.waiting), time.Time{}
	m.mu.Unlock()
	if err := copyAll(); err != nil {
		return err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.taken = time.Time{}
	return nil
}

func (b *Bins) keepCaughtUp() {
	for told, wasUnfilled, mayOffer := "", false, false; ; {
		more, s := b.missed.more.Listen(), b.engine.Standing()
		// An old disk offers its bins. Their totals may show only once its rebuild has begun, so it looks until that has ended.
		unfilled := s.Fill.Unfilled()
		if mayOffer = mayOffer || unfilled && !wasUnfilled; mayOffer && !b.allEmpty() {
			b.OfferAgain()
			mayOffer = false
		}
		wasUnfilled, mayOffer = unfilled, mayOffer && unfilled
		if s.Link != nil && s.Safe && (!b.missed.since().IsZero() || b.owesOffer(s.Link)) {
			err := b.missed.pass(func() error { return b.catchUpAll(s.Link) })
			if err != nil && s.Link.Err() == nil && b.ctx.Err() == nil && err.Error() != told {
				told = err.Error()
				b.log.Warn("can't copy the peer's deleted mail yet", "error", err)
			}
			b.sleep(heldCopyRest)
		}
		if b.engine.Pause(b.ctx, s.Changed, more, time.Second) != nil {
			return
		}
	}
}

// AwaitPeerCopied implements replica.BinKeeper.
func (b *Bins) AwaitPeerCopied(ctx context.Context) error {
	if !b.offered.Load() {
		return errors.New("the deleted mail has yet to be offered to the peer")
	}
	_, err := b.peerAwaitCopied(ctx, binRequest{})
	return err
}

// awaitCopied returns nil once this side has all the deleted mail that it was missing when the call came.
func (b *Bins) awaitCopied(ctx context.Context, _ binRequest) error {
	for began := time.Now(); ; {
		if since := b.missed.since(); since.IsZero() || since.After(began) {
			return nil
		}
		if time.Since(began) > replica.HandOverPatience {
			return context.DeadlineExceeded
		}
		if err := b.engine.Pause(ctx, nil, nil, heldCopyRest); err != nil {
			return err
		}
	}
}

func (b *Bins) catchUpAll(l *replica.Link) error {
	if err := b.offerAll(l); err != nil {
		return err
	}
	if err := b.gatherAwaited(l); err != nil {
		return err
	}
	return b.fetchAll(l, b.store.BinsBehind, fetchKind{
		cursors: &b.missed.cursors, begin: b.beginCatchUp, pick: b.worthKeeping, pin: b.gather, mendsOurs: true, end: endCatchUp,
	})
}

func (b *Bins) beginCatchUp(f *binFetch, l *replica.Link, name string, bin ledger.Bin) *binFetch {
	if restarts := b.missed.restarts.Load(); f == nil || f.link != l || f.restarts != restarts || bin.MissedFrom < f.from {
		f = &binFetch{binCopy: b.newCopy(name), link: l, restarts: restarts}
		f.unless = isSettled
	}
	f.from = bin.MissedFrom
	return f
}

// endCatchUp may take the account off the list before its records are durable, as no later commit outlasts an earlier one.
func endCatchUp(f *binFetch, a replica.Account) (keep bool) {
	a.Ledger.NoteBinCopied(f.bin.Missed)
	f.earlier = map[deletion]int64{} // it is nearly the whole bin, and the peer has named all that it will
	return f.bin.Messages > binStep
}

// worthKeeping leaves out what this side has dropped already, or would at once.
func (b *Bins) worthKeeping(bin ledger.Bin, page []ledger.Binned) []ledger.Binned {
	opts := &b.opts
	switch {
	case bin.Held:
		return page
	case b.crowding.isCrowded(b.ctx):
		return nil
	}
	return slices.DeleteFunc(page, func(m ledger.Binned) bool {
		return m.At <= bin.ShedThrough || time.Duration(-m.Age)*time.Second >= opts.KeepDeleted
	})
}

// gather pins the messages' bodies, and fetches those that aren't here. Unlike Pin it reads none.
func (b *Bins) gather(l *replica.Link, messages []ledger.Binned) ([]*body.Pin, error) {
	ids := bodiesOfBinned(messages)
	pins := b.opts.Bodies.PinAll(ids)
	var absent []mailbox.ContentID
	listed := map[mailbox.ContentID]bool{}
	for i, pin := range pins {
		if pin == nil && !listed[ids[i]] {
			absent, listed[ids[i]] = append(absent, ids[i]), true
		}
	}
	if len(absent) == 0 {
		return pins, nil
	}
	fetched, err := l.Pull(l.Context(), absent)
	return append(pins, fetched...), err
}

// HeldIsRefilled reports whether a rebuild has brought all the deleted mail that is under legal holds.
func (b *Bins) HeldIsRefilled() bool {
	names, err := b.HeldAccounts()
	refilling := false
	for i := 0; err == nil && !refilling && i < len(names); i++ {
		err = b.engine.Peek(names[i], func(l *ledger.Ledger) { refilling = l.Bin.Refilling })
	}
	return err == nil && !refilling
}
