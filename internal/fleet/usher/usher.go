// Package usher keeps a server's disk and the directory agreed on its pair's record. Package seating decides every step.
package usher

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// lookEvery is for what has no signal, and for another try. A look asks the directory only if something has changed.
	lookEvery = time.Second
	// mostWrites ends a pass, and more than that come only one in lookEvery: a clone may undo each, and the whole fleet hears of them.
	mostWrites = 8
	// A seated peer has answerTime to say that it is still linked, and is asked once in askEvery.
	answerTime, askEvery = 5 * time.Second, 15 * time.Second
)

// Machine is all that it needs of a replica.
type Machine interface {
	Member() seating.Member
	Take(seating.Record) error
	DeclarePeerGone() error
	Changed() <-chan struct{}
}

// Options are the parts of an Usher.
type Options struct {
	Seats   directory.Seats
	News    func() (directory.SeatNews, <-chan struct{})
	Machine Machine
	Seeks   bool   // see seating.Member
	Taken   func() // is called when the disk has another record
	Log     *slog.Logger
}

// Usher does so while Run lasts.
type Usher struct {
	Options
	trouble     atomic.Pointer[string]
	swaps, asks *rate.Limiter
	hasLinked   atomic.Uint64
}

// occasion is all that a pass goes by, but for the other side's report.
type occasion struct {
	news          directory.SeatNews
	own, caller   seating.Seat
	pair, linked  uint64
	active, sound bool
}

// Run lasts until ctx ends.
func (u *Usher) Run(ctx context.Context) {
	quiet, tick := rate.Sometimes{Interval: time.Minute}, time.NewTicker(lookEvery)
	defer tick.Stop()
	u.swaps = rate.NewLimiter(rate.Every(lookEvery), mostWrites)
	u.asks = rate.NewLimiter(rate.Every(askEvery), 1)
	var done occasion
	for {
		news, changed := u.News()
		m := u.member()
		now := occasion{news, m.Own, m.Caller, m.Pair, m.Linked, m.Active, m.Sound}
		if !news.Follows {
			done = occasion{}
			u.noteAway(m)
		} else if now != done || !m.Caller.Vacant() {
			if err := u.pass(ctx); err == nil {
				done = now
			} else if done = (occasion{}); ctx.Err() == nil {
				u.noteAway(u.member())
				quiet.Do(func() { u.Log.Warn("can't bring the pair's record up to date: trying again", "error", err) })
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-changed:
		case <-u.Machine.Changed():
		case <-tick.C:
		}
	}
}

func (u *Usher) member() seating.Member {
	m := u.Machine.Member()
	if m.Linked != 0 {
		u.hasLinked.Store(m.Linked)
	}
	m.Seeks, m.HasLinked = u.Seeks, u.hasLinked.Load()
	return m
}

// pass reads, takes and writes until nothing is left to do.
func (u *Usher) pass(ctx context.Context) error {
	for range mostWrites {
		r, err := u.Seats.Read(ctx)
		if err != nil || !r.Listed {
			return err
		}
		if err := u.take(r.Record); err != nil {
			return err
		}
		m := u.member()
		if r.Aging[m.Side] {
			r.Reports[m.Side] = seating.Report{}
		}
		duty, next, report := m.Next(r.Entry)
		switch duty {
		case seating.None:
			if !errors.Is(m.Refusal(r.Entry), seating.ErrPeerLinked) || !m.Speaks(r.Record) || !u.asks.Allow() {
				u.trouble.Store(new(u.explain(m, r.Entry)))
				return u.declare(m, r.Entry)
			}
			err = u.ask(ctx, r, m.Side.Peer())
		case seating.ToReport:
			err = u.Seats.Report(ctx, r, m.Side, report)
		default:
			if err = u.swaps.Wait(ctx); err == nil {
				err = u.Seats.Swap(ctx, r, duty, next)
			}
		}
		if err != nil && !errors.Is(err, directory.ErrConflict) {
			return err
		}
		if err == nil && duty == seating.ToRestore {
			u.Log.Warn("the directory had lost the pair's record, or its last terms: wrote it back", "term", next.Term)
		}
	}
	return directory.ErrConflict
}

func (u *Usher) take(r seating.Record) error {
	if !u.member().Takes(r) {
		return nil
	}
	if err := u.Machine.Take(r); err != nil {
		return err
	}
	u.Taken()
	return nil
}

// ask waits even after an error, as the write may have been made.
func (u *Usher) ask(ctx context.Context, r directory.Reading, peer mailbox.Side) error {
	defer sleep.For(ctx, answerTime)
	return u.Seats.AskIfLinked(ctx, r, peer)
}

func (u *Usher) declare(m seating.Member, e seating.Entry) error {
	if !m.Declares(e) {
		return nil
	}
	if err := u.Machine.DeclarePeerGone(); err != nil {
		return fmt.Errorf("declaring the peer gone: %w", err)
	}
	u.Log.Warn("declared the peer gone, as the pair's record says")
	return nil
}

// IsDismissed reads the record now, and reports whether it has taken the machine out of service for good.
func (u *Usher) IsDismissed(ctx context.Context) bool {
	r, err := u.Seats.Read(ctx)
	return err == nil && r.IsFormer(u.member().Own.Machine) && u.take(r.Record) == nil && !u.member().Active
}

func (u *Usher) noteAway(m seating.Member) {
	if m.Caller.Vacant() {
		u.trouble.Store(nil) // the copy's own warning will do
	} else {
		u.trouble.Store(new("a new machine is calling, and can't become its peer until the directory is back"))
	}
}

// explain says what keeps the record from following the machines, or "".
func (u *Usher) explain(m seating.Member, e seating.Entry) string {
	other, vacate := m.Side.Peer(), "twinbox pair vacate "+u.Seats.Pair
	switch refusal := m.Refusal(e); {
	case !e.IsOf(m.Pair):
		return fmt.Sprintf("the directory has another pair's machines under its name: correct `pair`, or if those are gone for good, run `%s a b --force`", vacate)
	case e.Term < m.Held.Term:
		return fmt.Sprintf("the directory has an older record of the pair than this machine has had: start its peer, or if that is gone, run `%s %v --force`", vacate, other)
	case e.IsFormer(m.Own.Machine):
		return ""
	case !m.Speaks(e.Record):
		return fmt.Sprintf("this machine has no seat in the pair, and gets no mail from routers, until it meets side %v: "+
			"if both of the pair's machines are gone for good, run `%s a b --force`", other, vacate)
	case e.Hosted && e.Awaits(other) && m.Caller.Vacant():
		return ""
	case errors.Is(refusal, seating.ErrNotKept):
		return fmt.Sprintf("a new machine with `host` %q is calling, but %v", m.Caller.Host, refusal)
	case e.Awaits(other) && m.Caller.Vacant():
		return fmt.Sprintf("the seat of side %v is vacant: start a new machine", other)
	case refusal == nil, errors.Is(refusal, seating.ErrNoCaller):
		return ""
	case errors.Is(refusal, seating.ErrOtherHost), errors.Is(refusal, seating.ErrPeerLinked):
		return fmt.Sprintf("a new machine is calling, but %v: if it is not, and side %v is gone for good, run `%s %[2]v`", refusal, other, vacate)
	case errors.Is(refusal, seating.ErrKept):
		return fmt.Sprintf("a new machine with `host` %q is calling, but %v, %s", m.Caller.Host, refusal, e.Seats[other].Host)
	default:
		return fmt.Sprintf("a new machine is calling, but %v: start the last side %v, or if that is gone for good, run `%s %[2]v --force`", refusal, other, vacate)
	}
}

// Speak has the server write in its side's name, unless the record has another machine for that.
func (u *Usher) Speak(ctx context.Context, write func(directory.Guard) error) error {
	return u.Seats.Speak(ctx, u.member(), write)
}

// Troubles is for status.
func (u *Usher) Troubles() []auth.Trouble {
	if what := u.trouble.Load(); what != nil && *what != "" {
		return []auth.Trouble{{What: *what}}
	}
	return nil
}
