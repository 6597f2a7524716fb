package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/tally"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// seed gives the same mail two copies again twice, under live load: by a seed and the rebuild that follows it, and by a rebuild alone.
// Both are compared with a plain copy of what side a held when side b was lost.
func (c *catchup) seed(ctx context.Context, r *rig, held shelf) error {
	if err := r.outwaitLease(ctx); err != nil {
		return err
	}
	r.say("the clock starts")
	began, seeding, l := r.mark(), newLive(r, c.Mailboxes), newLive(r, c.Mailboxes)
	var seeded mark
	err := beside(ctx, func(ctx, stop context.Context) error { return seeding.sendTo(ctx, stop, wire.A, c.Live) }, func(ctx context.Context) error {
		out, err := r.pair.B.Command(ctx, "seed", "--patience", "0s")
		if seeded = r.mark(); err != nil {
			return fmt.Errorf("twinbox seed: %w: %s", err, out)
		}
		return nil
	})
	if err != nil {
		return err
	}
	r.say("the seed is ready")
	end, err := c.rebuild(ctx, r, l)
	if err != nil {
		return err
	}
	took := end.at.Sub(began.at)
	r.figures.add("mailboxes", c.Mailboxes)
	r.figures.add("messages", c.Messages)
	r.figures.add("seed_s", seeded.at.Sub(began.at).Seconds())
	r.figures.add("seed_mib", float64(seeded.linkBytes()-began.linkBytes())/mebibyte)
	r.figures.add("seed_survivor_cpu_s", (seeded.cpu - began.cpu).Seconds())
	r.figures.addLatencies("seed_ack", &seeding.ack)
	r.figures.add("seated_s", end.at.Sub(seeded.at).Seconds())
	r.figures.add("seated_mib", float64(end.linkBytes()-seeded.linkBytes())/mebibyte)
	r.figures.addLatencies("seated_ack", &l.ack)
	r.figures.add("safe_s", took.Seconds())
	if err := r.addPlainCopy(ctx, &r.figures, [2][]block{wire.A: held.since(nil)}, took); err != nil {
		return err
	}
	if err := r.prove(ctx); err != nil {
		return err
	}
	return c.rebuildAlone(ctx, r, took)
}

// outwaitLease returns once side a has lost its link, with nothing in the page cache. That wait is no part of a seed.
func (r *rig) outwaitLease(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.Patience)
	defer cancel()
	err := watch.Await(ctx, r.admin, func(s watch.Side) bool { return !s.Linked })
	return errors.Join(err, r.dropCache())
}

// rebuildAlone has a little more to copy than the seed had: the live mail of that.
func (c *catchup) rebuildAlone(ctx context.Context, r *rig, seeded time.Duration) error {
	r.say("and again with no seed")
	r.wire.Heal()
	if err := r.awaitSafe(ctx, r.mark()); err != nil {
		return err
	}
	if err := errors.Join(r.emptyB(), r.outwaitLease(ctx)); err != nil {
		return err
	}
	began, l := r.mark(), newLive(r, c.Mailboxes)
	end, err := c.rebuild(ctx, r, l)
	if err != nil {
		return err
	}
	r.figures.add("rebuild_s", end.at.Sub(began.at).Seconds())
	r.figures.add("rebuild_mib", float64(end.linkBytes()-began.linkBytes())/mebibyte)
	r.figures.addLatencies("rebuild_ack", &l.ack)
	r.figures.add("safe_vs_rebuild", seeded.Seconds()/end.at.Sub(began.at).Seconds())
	return nil
}

// rebuild starts side b, and stops the clock once all mail is on both disks.
func (c *catchup) rebuild(ctx context.Context, r *rig, l *live) (end mark, _ error) {
	began := r.mark()
	err := beside(ctx, func(ctx, stop context.Context) error { return l.sendTo(ctx, stop, wire.A, c.Live) }, func(ctx context.Context) error {
		if err := r.repair(ctx); err != nil {
			return err
		}
		err := r.awaitCaughtUp(ctx, began, l)
		if err == nil {
			end = r.stopClock()
		}
		return err
	})
	return end, err
}

// beside keeps up some load for as long as work takes.
func beside(ctx context.Context, load func(ctx, stop context.Context) error, work func(context.Context) error) error {
	both, ctx := errgroup.WithContext(ctx)
	stop, cancel := context.WithCancel(ctx)
	both.Go(func() error { return load(ctx, stop) })
	both.Go(func() error {
		defer cancel()
		return work(ctx)
	})
	return both.Wait()
}

// sendTo is send for one side.
func (l *live) sendTo(ctx, stop context.Context, side wire.Side, rate float64) error {
	return l.pace(stop, rate, func(due time.Time) error {
		_, _, err := l.rig.deliver(ctx, side, l.rig.roll(l.recipients.Pick), tally.Normal)
		l.ack.Add(due, time.Since(due))
		return err
	})
}
