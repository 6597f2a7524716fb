package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// dense is `twinlab bench dense`. journal/checks/dense-pair.md has its runs.
type dense struct {
	Mailboxes int           `default:"100000" help:"Accounts."`
	Depth     int           `default:"100" help:"Small messages that each holds beforehand, on average."`
	Sessions  int           `default:"15000" help:"IMAP sessions that are open at once. Each needs an open file."`
	Commands  float64       `default:"10000" help:"What they all send in a second, or less while they wait for answers."`
	Live      float64       `default:"500" help:"Deliveries a second."`
	Duration  time.Duration `default:"1h" help:"Of the load. Slow recoveries add to it."`
	Faults    []string      `enum:"none,kill-a,kill-b,cut,silence,rebuild" default:"kill-a,cut,kill-b,silence,kill-b,rebuild,cut,kill-b,silence,cut" help:"In order, and evenly spaced. Each lasts for a third of the time to the next."`
}

// Validate is called by kong.
func (d *dense) Validate() error {
	if d.Sessions < 1 || d.Sessions > d.Mailboxes || d.Commands <= 0 || d.Duration <= 0 {
		return errors.New("want some --commands and --duration, and from one session to one for each mailbox")
	}
	return nil
}

func (d *dense) accounts() int { return d.Mailboxes }

// A spell counts the stretches of a run. Each fault takes it through the three kinds.
type spell int64

const (
	calm    spell = iota // the pair must look like one server
	faulty               // a side may be stale, or down
	mending              // new mail may be promoted too
	kindsOfSpell
)

func (s spell) kind() spell { return s % kindsOfSpell }

// A denseRun is the load on a dense pair, and what its clients have been told.
type denseRun struct {
	*dense
	rig  *rig
	live *live

	spell      atomic.Int64
	calmLink   atomic.Pointer[watch.Link] // side a's, as the latest calm spell began
	delivering []atomic.Int32             // by account: messages that the tally has, and no server has acknowledged yet
	unsure     sync.Map                   // mail.Token -> unsureEdit
	shown      shownUIDs
	sessions   [2]atomic.Int64 // by side
	kills      [2]atomic.Int64
	refusals   atomic.Int64

	commands, acks waits
	late           lateCommands
}

func (d *dense) run(ctx context.Context, r *rig) error {
	if r.pair == nil || r.RivalOnly {
		return errNotOurs
	}
	debug.SetGCPercent(200) // this record takes a gigabyte
	run := &denseRun{dense: d, rig: r, live: &live{rig: r, recipients: activity(d.Mailboxes)}, delivering: make([]atomic.Int32, d.Mailboxes)}
	depth := func(account int) int {
		return 1 + int(float64(d.Depth*d.Mailboxes)*run.live.recipients.Fraction(account))
	}
	if err := r.furnish(ctx, depth); err != nil {
		return err
	}
	if err := cmp.Or(r.createArchives(ctx, d.Mailboxes, 1), r.awaitSafe(ctx, mark{}), run.noteLink(ctx)); err != nil {
		return err
	}
	err := run.exercise(ctx)
	missed := run.late.report(&r.figures, r.say)
	if err != nil {
		return err
	}
	if err := r.awaitSafe(ctx, mark{}); err != nil {
		return err
	}
	if err := run.settleUnsure(); err != nil {
		return err
	}
	r.stopClock()
	if err := r.proveBy(ctx, run.check); err != nil {
		return err
	}
	r.wrong = cmp.Or(r.wrong, missed) // which counts only if nothing worse has happened
	return nil
}

// exercise runs the load and the faults.
func (d *denseRun) exercise(ctx context.Context) error {
	r, began, trend := d.rig, d.rig.mark(), new(trend)
	all, running := errgroup.WithContext(ctx)
	stop, cancel := context.WithCancel(running)
	defer cancel()
	for i := range d.Sessions {
		all.Go(func() error { return newDenseUser(d, i).work(stop) })
	}
	all.Go(func() error {
		return d.live.pace(stop, d.Live, func(due time.Time) error { return d.deliver(running, due) })
	})
	all.Go(func() error {
		trend.follow(stop, d)
		return nil
	})
	all.Go(func() error {
		defer cancel()
		return d.playFaults(running)
	})
	err := all.Wait()
	end := r.mark()
	r.figures.add("old_messages", began.delivered)
	r.figures.add("changes", r.edited.Load())
	r.figures.add("commands_per_s", float64(d.commands.all.Len())/end.at.Sub(began.at).Seconds())
	r.figures.add("refusals_in_faults", d.refusals.Load())
	d.commands.addFigures(&r.figures, "command")
	d.acks.addFigures(&r.figures, "ack")
	r.addCosts(began, end, end.delivered-began.delivered)
	trend.addFigures(&r.figures)
	return err
}

func (d *denseRun) now() spell { return spell(d.spell.Load()) }

// anySide is an account's usual one, nine times in ten.
func (d *denseRun) anySide(account int) wire.Side {
	if d.rig.intN(roamsEvery) == 0 {
		return usualSide(account).Other()
	}
	return usualSide(account)
}

func (d *denseRun) deliver(ctx context.Context, due time.Time) error {
	account := d.rig.roll(d.live.recipients.Pick)
	d.delivering[account].Add(1)
	defer d.delivering[account].Add(-1)
	defer d.acks.add(due)
	_, _, err := d.rig.deliver(ctx, d.anySide(account), account, tally.Normal)
	return err
}

func (d *denseRun) playFaults(ctx context.Context) error {
	r, between, unprovoked := d.rig, d.Duration/time.Duration(len(d.Faults)+1), 0
	next := time.Now().Add(between)
	rest := func() error {
		err := load.Sleep(ctx, time.Until(next))
		next = time.Now().Add(between)
		if err == nil && d.linkHasEnded(ctx) {
			unprovoked++
		}
		return err
	}
	defer func() { r.figures.add("link_ends_without_fault", unprovoked) }()
	for i, fault := range d.Faults {
		if err := rest(); err != nil {
			return err
		}
		if fault == "none" {
			continue
		}
		took, err := d.play(ctx, fault, between/3)
		r.figures.addUnder(fmt.Sprintf("%d.%s", i+1, fault), took)
		if err != nil {
			return fmt.Errorf("%s: %w", fault, err)
		}
	}
	return rest()
}

// play causes a fault, repairs it, and times the recovery.
func (d *denseRun) play(ctx context.Context, fault string, lasts time.Duration) (took figures, _ error) {
	r := d.rig
	r.say("fault: %s", fault)
	d.spell.Add(1)
	if err := cmp.Or(d.cause(ctx, fault), load.Sleep(ctx, lasts)); err != nil {
		return nil, err
	}
	r.say("repairing")
	d.spell.Add(1)
	ctx, cancel := context.WithTimeout(ctx, 10*r.Patience)
	defer cancel()
	began := time.Now()
	if err := r.repair(ctx); err != nil {
		return nil, err
	}
	if err := cmp.Or(watch.AwaitCurrent(ctx, r.admin), d.noteLink(ctx)); err != nil {
		return nil, err
	}
	d.spell.Add(1)
	took.add("current_s", time.Since(began).Seconds())
	err := watch.Await(ctx, r.admin, caughtUp)
	took.add("safe_s", time.Since(began).Seconds())
	r.say("recovered: %v", took)
	return took, err
}

func (d *denseRun) cause(ctx context.Context, fault string) error {
	switch r := d.rig; fault {
	case "kill-a":
		r.pair.A.Kill()
		d.kills[wire.A].Add(1)
	case "kill-b":
		r.pair.B.Kill()
		d.kills[wire.B].Add(1)
	case "cut":
		r.wire.Cut()
	case "silence":
		r.wire.Silence()
	case "rebuild":
		// What only side b holds would rightly be lost with it, so the load pauses until there is none.
		defer d.live.held.Store(false)
		defer d.kills[wire.B].Add(1)
		return cmp.Or(r.awaitCaughtUp(ctx, r.mark(), d.live), r.emptyB())
	}
	return nil
}

func (d *denseRun) noteLink(ctx context.Context) error {
	link, _ := watch.LinkOf(ctx, d.rig.admin) // no answer is no link
	d.calmLink.Store(&link)
	return ctx.Err()
}

// linkHasEnded reports whether a calm spell has lost its link, as it may on a starved machine.
func (d *denseRun) linkHasEnded(ctx context.Context) bool {
	link, _ := watch.LinkOf(context.WithoutCancel(ctx), d.rig.admin)
	return !link.Up || link != *d.calmLink.Load()
}

// check also holds an account's last UIDs to all that its clients have seen.
func (d *denseRun) check(account int) error {
	copies, err := d.rig.read(account)
	if err != nil {
		return err
	}
	for _, e := range copies[wire.A].Entries {
		if e.Folder == tally.Inbox {
			err = cmp.Or(err, d.shown.note(account, copies[wire.A].UIDValidity[tally.Inbox], e.UID, e.Token))
		}
	}
	return cmp.Or(err, d.rig.compare(account, copies))
}
