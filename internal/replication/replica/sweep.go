package replica

import (
	"context"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A stream of bodies can take hours, and an account whose own have all come must not wait for its end: until the peer
// hears of that, a lost disk costs that mail its UIDs. So a sweep looks for such accounts, too slowly to cost a short stream anything.

const (
	sweepRest = 8 // times as long as the work took
	// maxSwept is the largest rebuilt account that a sweep goes through, as that takes one step. A larger one's last body comes late anyway.
	maxSwept = 20_000
)

// keepSweeping sweeps once more when the sides are apart, so that status counts only the bodies that are lacking.
func (r *Replica) keepSweeping() {
	sweptAfter := int64(-1) // so many links
	for r.sleep(r.timing.Lease / 2) {
		switch s := r.state.Load(); {
		case r.store.Queue().Lacking == 0:
		case s.current && !s.link.crossing.offersOver.Load():
			s.link.countAwaited()
			r.sweep(s)
		case s.link == nil && s.links != sweptAfter && time.Since(s.since) >= r.timing.Lease:
			r.sweep(s)
			sweptAfter = s.links
		}
	}
}

// sweep ends early if a link begins or ends, or the peer's offers do. The last pass over the accounts will meet any error again.
func (r *Replica) sweep(s *state) {
	var owed time.Duration
	_ = Each(r.ctx, r.store.Dirty, func(q store.Queued) error {
		if r.state.Load().link != s.link || s.link != nil && s.link.crossing.offersOver.Load() {
			return context.Canceled
		}
		if err := r.store.Admit(); err != nil { // its writes would use up the last log, which reading needs
			return err
		}
		began := time.Now()
		if q.Lacking.Messages > 0 {
			r.sweepAccount(s.link, q.Account)
		}
		owed += sweepRest * time.Since(began)
		if owed > r.timing.Glance() {
			sleep.For(r.ctx, min(owed, r.timing.Lease))
			owed = 0
		}
		return r.ctx.Err()
	})
}

func (r *Replica) sweepAccount(l *link, name string) {
	a := r.acquireFor(name, toPass)
	defer a.release()
	manifests, err := r.store.ManifestsOf(name)
	switch {
	case err != nil:
	case len(manifests) > 0 && len(manifests[0].Bodies) > 0:
		a.checkManifests(manifests, l == nil)
	case len(manifests) > 0:
		a.stepUnhurried(func() {
			if a.ledger.Messages <= maxSwept {
				a.rounds.CheckAwaited()
			}
		})
	case l != nil: // they are listed, as a peer with no watermark needs, or since the sides were apart
		_, _ = l.stillLacking(a)
	}
}

// checkManifests ends the account's waiting if all their bodies are here, or if it is told to list those that aren't.
func (a *account) checkManifests(manifests []store.Manifest, listRest bool) {
	for _, m := range slices.Backward(manifests) { // the last is the likeliest to be missing
		missing, err := a.r.missingOf(m.Bodies, listRest)
		if err != nil || len(missing) > 0 && !listRest {
			return
		}
		if len(missing) > 0 {
			_, err = a.step(func(*state) { a.lookFor(missing) })
		}
		if err != nil {
			return
		}
	}
	a.stepUnhurried(func() { a.rounds.CheckedManifests(manifests[len(manifests)-1].Position()) })
}

// missingOf returns the first of a manifest's messages whose body is in use and isn't here, or all of them.
func (r *Replica) missingOf(m ledger.Manifest, all bool) (missing []mailbox.ID, _ error) {
	var contents []mailbox.ContentID
	var messages []mailbox.ID
	for content, message := range m.All {
		contents, messages = append(contents, content), append(messages, message)
	}
	absent, err := r.opts.Bodies.WhichAbsent(contents)
	if err != nil {
		return nil, err
	}
	for _, i := range absent {
		owners, err := r.opts.Bodies.Owners(contents[i])
		if len(owners) > 0 {
			missing = append(missing, messages[i])
		}
		if err != nil || len(missing) > 0 && !all {
			return missing, err
		}
	}
	return missing, nil
}

func (a *account) lookFor(messages []mailbox.ID) {
	for _, id := range messages {
		a.rules.LookFor(id)
	}
}

func (a *account) stepUnhurried(work func()) {
	_, _ = a.step(func(*state) {
		a.unhurried = len(a.rounds.Pressing(1)) == 0
		work()
	})
}
