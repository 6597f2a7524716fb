package bench

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	// probeAccounts are the last accounts of a run. Their mail is watched for on the far side.
	probeAccounts = 16
	maxProbeRate  = 100
)

// live is ordinary traffic, to Zipf recipients, and how long it took.
type live struct {
	rig        *rig
	recipients mail.Zipf
	probes     [probeAccounts]probe
	ack, lag   load.Latencies

	began    time.Time
	held     atomic.Bool // skip whatever falls due
	heldFor  time.Duration
	underWay atomic.Int64
}

func newLive(r *rig, recipients int) *live {
	l := &live{rig: r, began: time.Now(), recipients: mail.NewZipf(recipients)}
	for i := range l.probes {
		l.probes[i] = probe{rig: r, account: r.tally.Accounts() - 1 - i, seen: map[mail.Token]time.Time{}}
	}
	return l
}

// run delivers at a rate, some of it to the probes, until stop ends. Deliveries
// that are under way by then go on for as long as ctx does.
func (l *live) run(ctx, stop context.Context, rate float64) error {
	probeRate := min(rate/5, maxProbeRate)
	both, stop := errgroup.WithContext(stop)
	both.Go(func() error { return l.send(ctx, stop, rate-probeRate) })
	both.Go(func() error { return l.measureLag(ctx, stop, probeRate) })
	return both.Wait()
}

// send is run without the probes.
func (l *live) send(ctx, stop context.Context, rate float64) error {
	return l.pace(stop, rate, func(due time.Time) error { return l.deliver(ctx, due) })
}

// flatOut delivers one message after another.
func (l *live) flatOut(ctx, stop context.Context) (err error) {
	for err == nil && stop.Err() == nil {
		err = l.deliver(ctx, time.Now())
	}
	return err
}

func (l *live) pace(stop context.Context, rate float64, f func(due time.Time) error) error {
	return load.Pace(stop, rate, func(due time.Time) error {
		return l.unlessHeld(func() error { return f(due) })
	})
}

func (l *live) unlessHeld(f func() error) error {
	l.underWay.Add(1) // first, so that whoever holds the load can't miss this one
	defer l.underWay.Add(-1)
	if l.held.Load() {
		return nil
	}
	return f()
}

func (l *live) deliver(ctx context.Context, due time.Time) error {
	account := l.rig.roll(l.recipients.Pick)
	_, _, err := l.rig.deliver(ctx, usualSide(account), account, tally.Normal)
	l.ack.Add(due, time.Since(due))
	return err
}

// measureLag times messages from their ack until a client sees them on the other side.
func (l *live) measureLag(ctx, stop context.Context, rate float64) error {
	defer func() {
		for i := range l.probes {
			l.probes[i].hangUp()
		}
	}()
	var turn atomic.Int64
	return l.pace(stop, rate, func(due time.Time) error {
		p := &l.probes[turn.Add(1)%probeAccounts]
		token, side, err := l.rig.deliver(ctx, usualSide(p.account), p.account, tally.Normal)
		acked := time.Now()
		l.ack.Add(due, acked.Sub(due))
		if err != nil || side != usualSide(p.account) {
			return err
		}
		seen, err := p.await(ctx, token)
		l.lag.Add(acked, max(0, seen.Sub(acked)))
		return err
	})
}

// warm opens the probes' sessions, so that no lag includes a login.
func (l *live) warm() error {
	for i := range l.probes {
		if err := l.probes[i].poll(); err != nil {
			return err
		}
	}
	return nil
}

func (l *live) addFigures() {
	l.rig.figures.addLatencies("ack", &l.ack)
	l.rig.figures.addLatencies("lag", &l.lag)
}

// A probe is a session on the side that doesn't get its account's mail. It
// polls, because Dovecot holds back IDLE's news for half a second.
type probe struct {
	rig     *rig
	account int

	mu      sync.Mutex
	session *client.IMAP // nil until needed, and after an error
	lastUID uint32
	seen    map[mail.Token]time.Time // and not yet awaited
	polled  time.Time
	lastLag time.Duration
	tried   func(began time.Time, err error) // if set, hears of each poll
}

// await returns when a message was first seen. Polls get rarer as the lag
// grows, so they add a tenth to it at most, and little to a slow server's load.
func (p *probe) await(ctx context.Context, token mail.Token) (time.Time, error) {
	for began := time.Now(); ; {
		var trouble error
		p.mu.Lock()
		gap := max(time.Millisecond/2, p.lastLag/10, time.Since(began)/10)
		if p.polled.Before(began) || time.Since(p.polled) >= gap {
			trouble = p.poll() // the side may be starting
		}
		seen, ok := p.seen[token]
		if ok {
			p.lastLag = seen.Sub(began)
			delete(p.seen, token)
		}
		p.mu.Unlock()
		if ok {
			return seen, nil
		}
		if time.Since(began) > 10*p.rig.Patience {
			return time.Now(), fmt.Errorf("%w: message %d for %s never reached the other side (last error: %v)",
				errWrong, token, p.rig.user(p.account), trouble)
		}
		if err := load.Sleep(ctx, gap); err != nil {
			return time.Now(), err
		}
	}
}

func (p *probe) poll() (err error) {
	began := time.Now()
	defer func() {
		if p.tried != nil {
			p.tried(began, err)
		}
		if p.polled = time.Now(); err != nil {
			p.hangUp()
		}
	}()
	look := "NOOP"
	if p.session == nil {
		if p.session, err = p.rig.login(p.side(), p.account); err != nil {
			return err
		}
		look = "EXAMINE INBOX"
	}
	news, err := do(p.session, look)
	if err != nil || !hasNewMail(news) {
		return err
	}
	now := time.Now()
	// Mail that is announced during a fetch is not part of it.
	for hasNewMail(news) {
		if news, err = p.session.Do("UID FETCH %d:* %s", p.lastUID+1, tokenItem); err != nil {
			return err
		}
		before := p.lastUID
		for token, uid := range uidsOf(news) {
			if uid > before {
				p.seen[token], p.lastUID = now, max(p.lastUID, uid)
			}
		}
		now = time.Now()
	}
	return nil
}

func (p *probe) side() wire.Side {
	if p.rig.oneMaster {
		return wire.B
	}
	return usualSide(p.account).Other()
}

func (p *probe) hangUp() {
	if p.session != nil {
		p.session.Close()
		p.session = nil
	}
}

func hasNewMail(r client.Result) bool {
	return slices.ContainsFunc(r.Untagged, func(u client.Response) bool { return u.Kind == "EXISTS" })
}
