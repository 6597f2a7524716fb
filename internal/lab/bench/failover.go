package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// failover is `twinlab bench failover`: what side a's users wait while side b, or the link, fails and comes back.
type failover struct {
	Events    []string      `enum:"none,term,kill,stop,cut,deaf,mute,blip,flap-fast,flap-slow,hang" default:"none,term,kill,stop,cut,deaf,mute,blip,flap-fast,flap-slow" help:"In order. Side a hears nothing in deaf, and is not heard in mute. hang is b's disk, and needs root."`
	Mailboxes int           `default:"1200" help:"Accounts. A third have their clients on side a, a third fail over from b, and a third use both."`
	Rate      float64       `default:"250" help:"Deliveries a second on each side. A sixth are for a folder."`
	Commands  float64       `default:"600" help:"IMAP commands a second, on both sides together. A third are changes."`
	Duration  time.Duration `default:"10s" help:"How long each event lasts, and how long the return is watched."`
	Packets   bool          `help:"Lose packets in the kernel, so that TCP backs off as on a real network. It needs root, iproute2 and nftables."`
	Slow      time.Duration `help:"List each request that takes longer than this."`
}

// Validate is called by kong.
func (f *failover) Validate() error {
	if f.Mailboxes < int(habits) || f.Duration <= 0 {
		return errors.New("want a --duration, and three --mailboxes at least")
	}
	return nil
}

func (f *failover) accounts() int { return f.Mailboxes }

// An outage is one event.
type outage struct {
	begin, end func() error
	takesB     bool // b serves nobody meanwhile
	moves      bool // the users who fail over do so
}

func (f *failover) outage(ctx context.Context, r *rig, name string) outage {
	b := r.pair.B
	nothing := func() error { return nil }
	sure := func(do func()) func() error { return func() error { do(); return nil } }
	heal := func() error { return f.heal(r) }
	drop := func(towards ...wire.Side) func() error { return func() error { return f.drop(r, towards...) } }
	flap := func(down, up time.Duration) func() error {
		return func() (err error) {
			for end := time.Now().Add(f.Duration); err == nil && time.Until(end) > down; {
				err = errors.Join(f.drop(r, wire.A, wire.B), load.Sleep(ctx, down), heal(), load.Sleep(ctx, min(up, time.Until(end))))
			}
			return err
		}
	}
	hang := func(hung bool) func() error { return func() error { return b.Volume.Hang(hung) } }
	return map[string]outage{
		"none":      {nothing, nothing, false, false},
		"term":      {b.Stop, b.Start, true, true},
		"kill":      {sure(b.Kill), b.Start, true, true},
		"stop":      {sure(b.Pause), sure(b.Resume), true, true},
		"hang":      {hang(true), hang(false), true, true},
		"cut":       {drop(wire.A, wire.B), heal, false, true},
		"deaf":      {drop(wire.A), heal, false, true},
		"mute":      {drop(wire.B), heal, false, true},
		"blip":      {flap(time.Second, f.Duration), heal, false, false},
		"flap-fast": {flap(400*time.Millisecond, 200*time.Millisecond), heal, false, false},
		"flap-slow": {flap(1500*time.Millisecond, 500*time.Millisecond), heal, false, false},
	}[name]
}

func (f *failover) drop(r *rig, towards ...wire.Side) (err error) {
	for _, side := range towards {
		if f.Packets {
			err = errors.Join(err, r.servers()[side].Site.Drop(""))
		} else {
			r.wire.SilenceFrom(side.Other())
		}
	}
	return err
}

func (f *failover) heal(r *rig) error {
	if f.Packets {
		return errors.Join(r.pair.A.Site.Heal(), r.pair.B.Site.Heal())
	}
	r.wire.Heal()
	return nil
}

func (f *failover) run(ctx context.Context, r *rig) error {
	if r.pair == nil || r.RivalOnly {
		return errNotOurs
	}
	if err := f.furnish(ctx, r); err != nil {
		return err
	}
	users := newFailoverUsers(f, r)
	defer users.hangUp()
	if err := users.logIn(ctx); err != nil {
		return err
	}
	all, running := errgroup.WithContext(ctx)
	stop, cancel := context.WithCancel(running)
	defer cancel()
	var periods []eventSpan
	all.Go(func() error { return users.work(running, stop) })
	all.Go(func() (err error) {
		defer cancel()
		periods, err = f.play(running, r, users)
		return err
	})
	if err := all.Wait(); err != nil {
		return err
	}
	users.report(periods)
	if err := errors.Join(r.awaitSafe(ctx, mark{}), users.clearFlags(ctx), r.checkAll(ctx, r.Patience)); err != nil {
		return err
	}
	r.figures.add("renumbered", users.renumbered())
	return nil
}

func (f *failover) furnish(ctx context.Context, r *rig) error {
	if slices.Contains(f.Events, "hang") {
		if err := errors.Join(r.pair.B.MountVolume(), r.pair.B.Configure(r.Config)); err != nil {
			return err
		}
	}
	r.say("starting a pair with %d accounts", f.Mailboxes)
	if err := r.pair.Start(ctx); err != nil {
		return err
	}
	r.slow(r.wire)
	err := r.each(ctx, "furnishing", f.Mailboxes, func(ctx context.Context, account int) error {
		_, _, err := r.deliver(ctx, usualSide(account), account, tally.Small)
		return err
	})
	return errors.Join(err, r.awaitSafe(ctx, mark{}))
}

// An eventSpan is an event, or the return from one.
type eventSpan struct {
	name        string
	from, until time.Time
}

func (f *failover) play(ctx context.Context, r *rig, users *failoverUsers) (periods []eventSpan, _ error) {
	const underWay = 100 * time.Millisecond // a request that came just before an event meets it too
	for _, name := range f.Events {
		// The users who failed over have been back on side b for this long.
		if err := load.Sleep(ctx, min(f.Duration, 5*time.Second)); err != nil {
			return nil, err
		}
		r.say("%s", name)
		o, began := f.outage(ctx, r, name), time.Now()
		users.bDown.Store(o.takesB)
		users.failedOver.Store(o.moves)
		if err := errors.Join(o.begin(), load.Sleep(ctx, time.Until(began.Add(f.Duration)))); err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		mended := time.Now()
		if err := errors.Join(o.end(), r.pair.B.WaitReady(ctx)); err != nil {
			return nil, fmt.Errorf("after %s: %w", name, err)
		}
		users.bDown.Store(false)
		limited, cancel := context.WithTimeout(ctx, f.Duration+r.Patience)
		err := errors.Join(watch.AwaitCurrent(limited, r.admin), load.Sleep(ctx, time.Until(mended.Add(f.Duration))))
		cancel()
		if err != nil {
			return nil, fmt.Errorf("after %s: %w", name, err)
		}
		periods = append(periods, eventSpan{name, began.Add(-underWay), mended}, eventSpan{name + "-return", mended, time.Now()})
		if users.failedOver.Swap(false) {
			users.sendBack(ctx)
		}
	}
	return periods, nil
}
