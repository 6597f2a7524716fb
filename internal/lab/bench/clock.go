package bench

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/watch"
)

// Asking a pair whether it has caught up changes the answer: opening a mailbox
// pulls it to the front. So the clock is stopped when status claims it or, for a server that has
// none, by a guess from the link's byte counters. That is then proved with the sides apart.
// A late claim or guess costs the server time, and an early one fails the run.

const (
	glance = 40 * time.Millisecond // how often the link's rate is judged
	tick   = 2 * time.Millisecond

	// calmBytes is what may cross in a glance, beyond the live mail, on a link that seems done.
	calmBytes = 64 << 10
	// drainBytes is more than the live mail under way can account for.
	drainBytes = 4 << 20
	// chatterBytes leaves room for heartbeats on a silent link.
	chatterBytes = 2 << 10

	// No compression gets the lab's mail below a share of its size: base64 of
	// random bytes, in large mail, and text, in small.
	leastFractionLarge, leastFractionSmall = 0.5, 0.2
	largeMean                              = 24 << 10
	// stallLimit is how long to wait for mail that hasn't crossed yet. It
	// covers a start, redialling and a lease.
	stallLimit = 10 * time.Second
)

func caughtUp(s watch.Side) bool { return s.Linked && s.CaughtUp && !s.Rebuilding }

// awaitCaughtUp waits until the backlog seems to be on both disks, and the live mail too. It returns with the load held.
func (r *rig) awaitCaughtUp(ctx context.Context, since mark, l *live) error {
	if r.admin == "" {
		_, err := r.awaitQuiet(ctx, since, l)
		return err
	}
	defer r.reportCrossing(since)()
	limited, cancel := context.WithTimeout(ctx, 10*r.Patience)
	defer cancel()
	if err := watch.Await(limited, r.admin, caughtUp); err != nil {
		return fmt.Errorf("the pair has not caught up: %w", err)
	}
	for l.held.Store(true); l.underWay.Load() > 0; {
		if err := load.Sleep(ctx, tick); err != nil {
			return err
		}
	}
	return r.awaitSafe(ctx, since)
}

// awaitQuiet waits until all mail since a mark seems to have crossed: enough
// bytes have, and the link falls silent when the live load, if any, is held
// back. It returns with the load held, and says when the link was last in use.
func (r *rig) awaitQuiet(ctx context.Context, since mark, l *live) (time.Time, error) {
	crossed := func() int64 { return r.wire.Bytes() - since.linkBytes() }
	owed := func() int64 { return r.deliveredBytes.Load() - since.bytes }
	defer r.reportCrossing(since)()
	for busy := time.Now(); ; {
		crossedBefore, owedBefore := crossed(), owed()
		if err := errors.Join(load.Sleep(ctx, glance), r.crashes()); err != nil {
			return time.Time{}, err
		}
		if crossed()-crossedBefore > calmBytes+(owed()-owedBefore)*3/2 {
			busy = time.Now()
			continue
		}
		fraction := leastFractionSmall
		if owed() >= largeMean*(r.delivered.Load()-since.delivered) {
			fraction = leastFractionLarge
		}
		// One calm glance can be chance.
		if calm := time.Since(busy); calm < 2*glance || calm < stallLimit && float64(crossed()) < fraction*float64(owed()) {
			continue
		}
		if lastUsed, ok := r.fallsSilent(ctx, l); ok {
			return lastUsed, nil
		}
		if time.Since(busy) > 5*r.Patience {
			return time.Time{}, errors.New("the link is neither busy nor silent, so the lab can't tell whether the pair has caught up")
		}
	}
}

func (r *rig) reportCrossing(since mark) (stop func()) {
	return r.report(func() string {
		return fmt.Sprintf("replicating: %d MiB have crossed, for %d MiB of mail", (r.wire.Bytes()-since.linkBytes())/mebibyte, (r.deliveredBytes.Load()-since.bytes)/mebibyte)
	})
}

// fallsSilent holds the live load back, and lets it go again unless the link falls silent.
func (r *rig) fallsSilent(ctx context.Context, l *live) (lastUsed time.Time, ok bool) {
	bytes := r.wire.Bytes()
	if l != nil {
		began := time.Now()
		l.held.Store(true)
		defer func() {
			if !ok {
				l.held.Store(false)
				l.heldFor += time.Since(began)
				// Leave the load on for most of the time, however often this fails,
				// but without stopping the clock much too late.
				time.Sleep(min(9*time.Since(began), 250*time.Millisecond+8*r.RoundTrip+time.Since(l.began)/50))
			}
		}()
		for l.underWay.Load() > 0 {
			if load.Sleep(ctx, tick) != nil || r.wire.Bytes()-bytes > drainBytes {
				return lastUsed, false
			}
		}
	}
	drained := time.Now()
	bytes, lastUsed = r.wire.Bytes(), drained
	for time.Since(lastUsed) < r.Quiet+r.RoundTrip {
		time.Sleep(tick)
		if now := r.wire.Bytes(); now-bytes > chatterBytes {
			if bytes, lastUsed = now, time.Now(); lastUsed.Sub(drained) > glance+2*r.RoundTrip {
				return lastUsed, false
			}
		}
	}
	return lastUsed, true
}

// stopClock parts the sides for good, and kills both, so that nothing that is
// only in memory can count.
func (r *rig) stopClock() mark {
	r.wire.Cut()
	stopped := time.Now()
	end := r.mark()
	end.at = stopped
	for _, s := range r.servers() {
		s.Kill()
	}
	r.sender.HangUp()
	return end
}

// prove shows that the pair had caught up when the clock stopped: each side,
// alone, has every message, and under the same UID as the other.
func (r *rig) prove(ctx context.Context) error { return r.proveBy(ctx, r.check) }

func (r *rig) proveBy(ctx context.Context, check func(account int) error) error {
	r.say("the clock has stopped; checking each side alone")
	if err := r.start(ctx); err != nil {
		return err
	}
	var mu sync.Mutex
	var wrong []error
	began := time.Now()
	err := r.each(ctx, "checking every mailbox on both sides", r.tally.Accounts(), func(_ context.Context, account int) error {
		err := check(account)
		if !errors.Is(err, errWrong) {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		wrong = append(wrong, err)
		return nil
	})
	if err != nil {
		return err
	}
	r.figures.add("check_s", time.Since(began).Seconds())
	r.figures.add("wrong_mailboxes", len(wrong))
	if len(wrong) == 0 {
		return nil
	}
	return r.note(fmt.Errorf("%w\n(the link had been silent for %v; if the servers can stall that long, raise --quiet)",
		errors.Join(wrong[:min(len(wrong), 5)]...), r.Quiet))
}

// apart runs a check with the link cut, once all mail since a mark has crossed: on a link, a side
// that lacks a body reads it from its peer. Dovecot doesn't, and is checked as it runs.
func (r *rig) apart(ctx context.Context, since mark, check func() error) error {
	if r.RivalOnly {
		return check()
	}
	if err := r.awaitSafe(ctx, since); err != nil {
		return err
	}
	r.wire.Cut()
	err := check()
	r.wire.Heal()
	if r.admin == "" {
		return errors.Join(err, load.Sleep(ctx, stallLimit))
	}
	return errors.Join(err, r.awaitSafe(ctx, since))
}

// awaitSafe is for checks that are on no clock. It takes status at its word, if there is one.
func (r *rig) awaitSafe(ctx context.Context, since mark) error {
	if r.admin == "" {
		_, err := r.awaitQuiet(ctx, since, nil)
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	return watch.AwaitSafe(ctx, r.admin)
}

// checkApart is checkAll with the link cut.
func (r *rig) checkApart(ctx context.Context, since mark) error {
	return r.apart(ctx, since, func() error { return r.checkAll(ctx, r.Patience) })
}

// note keeps a wrong answer for the end of the run, and returns any other error.
func (r *rig) note(err error) error {
	if !errors.Is(err, errWrong) {
		return err
	}
	r.say("%v", err)
	if r.wrong == nil {
		r.wrong = err
	}
	return nil
}
