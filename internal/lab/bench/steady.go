package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/load"
)

type steady struct {
	Mailboxes int           `default:"5000" help:"Recipients."`
	Rate      float64       `help:"Deliveries a second, whether or not earlier ones have been answered. By default, flat out."`
	Duration  time.Duration `default:"10s" help:"How long to deliver."`
	Kill      bool          `help:"Kill side b a third of the way through. Without --rate, first find the top rate, and use half of it."`
	Alone     bool          `help:"Deliver to side a while b is down."`
}

func (s *steady) accounts() int { return s.Mailboxes + probeAccounts }

func (s *steady) run(ctx context.Context, r *rig) error {
	if err := r.furnish(ctx, func(int) int { return 1 }); err != nil {
		return err
	}
	if s.Kill {
		return s.failOver(ctx, r)
	}
	if s.Alone {
		return s.alone(ctx, r)
	}
	l := newLive(r, s.Mailboxes)
	if err := l.warm(); err != nil {
		return err
	}
	began := r.mark()
	if err := s.deliver(ctx, l, s.Duration); err != nil {
		return err
	}
	if _, err := r.awaitQuiet(ctx, began, nil); err != nil {
		return err
	}
	end := r.stopClock()
	took, messages := end.at.Sub(began.at), end.delivered-began.delivered
	r.figures.add("messages", messages)
	r.figures.add("acked_per_s", float64(l.ack.Between(began.at, began.at.Add(s.Duration)).Len())/s.Duration.Seconds())
	r.figures.add("replicated_per_s", float64(messages)/took.Seconds())
	r.figures.add("tail_s", (took - s.Duration).Seconds())
	l.addFigures()
	r.addCosts(began, end, messages)
	if err := r.addDiskRate(2*(end.bytes-began.bytes), took); err != nil {
		return err
	}
	return r.prove(ctx)
}

// deliver runs the load for a time, and waits for its last answers.
func (s *steady) deliver(ctx context.Context, l *live, period time.Duration) error {
	defer l.rig.report(func() string { return fmt.Sprintf("delivering: %d acknowledged", l.ack.Len()) })()
	all, ctx := errgroup.WithContext(ctx)
	stop, cancel := context.WithTimeout(ctx, period)
	defer cancel()
	if s.Rate > 0 {
		return l.run(ctx, stop, s.Rate)
	}
	all.Go(func() error { return l.measureLag(ctx, stop, maxProbeRate) })
	for range l.rig.Connections {
		all.Go(func() error { return l.flatOut(ctx, stop) })
	}
	return all.Wait()
}

// alone measures what a side does without its peer, and checks that all of it crosses afterwards.
func (s *steady) alone(ctx context.Context, r *rig) error {
	if r.pair == nil {
		return errNotOurs
	}
	outage := r.mark()
	r.takeDown()
	const lease = 3 * time.Second // and a little more
	if err := load.Sleep(ctx, lease); err != nil {
		return err
	}
	l, began := newLive(r, s.Mailboxes), time.Now()
	stop, cancel := context.WithTimeout(ctx, s.Duration)
	defer cancel()
	var sending errgroup.Group
	if s.Rate > 0 {
		sending.Go(func() error { return l.send(ctx, stop, s.Rate) })
	} else {
		for range r.Connections {
			sending.Go(func() error { return l.flatOut(ctx, stop) })
		}
	}
	if err := sending.Wait(); err != nil {
		return err
	}
	acks := l.ack.Between(began, began.Add(s.Duration))
	r.figures.add("acked_per_s", float64(acks.Len())/s.Duration.Seconds())
	r.figures.addLatencies("ack", acks)
	if err := r.repair(ctx); err != nil {
		return err
	}
	if _, err := r.awaitQuiet(ctx, outage, nil); err != nil {
		return err
	}
	return r.note(r.checkApart(ctx, outage))
}

// failOver measures what killing a side does to the acks of the other.
func (s *steady) failOver(ctx context.Context, r *rig) error {
	if r.pair == nil {
		return errNotOurs
	}
	began, rate := r.mark(), s.Rate
	if rate == 0 {
		if err := s.deliver(ctx, newLive(r, s.Mailboxes), s.Duration/3); err != nil {
			return err
		}
		lastUsed, err := r.awaitQuiet(ctx, began, nil)
		if err != nil {
			return err
		}
		rate = float64(r.delivered.Load()-began.delivered) / lastUsed.Sub(began.at).Seconds() / 2
	}

	r.say("delivering %.0f a second, and killing side b in %v", rate, s.Duration/3)
	l, from := newLive(r, s.Mailboxes), time.Now()
	stop, cancel := context.WithTimeout(ctx, s.Duration)
	defer cancel()
	var sending errgroup.Group
	sending.Go(func() error { return l.send(ctx, stop, rate) })
	_ = load.Sleep(stop, s.Duration/3) // an interrupt shows below
	killed := time.Now()
	r.pair.B.Kill()
	outage := r.mark()
	if err := sending.Wait(); err != nil {
		return err
	}
	// What was under way at the kill suffered from it, so it doesn't count as before.
	until, edge := from.Add(s.Duration), killed.Add(-s.Duration/30)
	before := l.ack.Between(from, edge)
	r.figures.add("rate_per_s", rate)
	r.figures.addLatencies("before", before)
	r.figures.addLatencies("after", l.ack.Between(edge, until))
	if took, ok := recovery(&l.ack, before.Quantile(0.99), killed, until); ok {
		r.figures.add("recovery_s", took.Seconds())
	} else {
		r.figures.add("recovery_s", "never")
	}
	r.figures.add("retries", r.sender.Retries.Load())

	if err := r.repair(ctx); err != nil {
		return err
	}
	if _, err := r.awaitQuiet(ctx, outage, nil); err != nil {
		return err
	}
	return r.note(r.checkApart(ctx, outage))
}

// recovery returns how long after a kill the p99 was normal again, give or take
// a half: both for the next second, and for all the rest of the run.
func recovery(acks *load.Latencies, normal time.Duration, killed, until time.Time) (time.Duration, bool) {
	const window, step = time.Second, 100 * time.Millisecond
	for from := killed; from.Add(window).Before(until); from = from.Add(step) {
		if max(acks.Between(from, from.Add(window)).Quantile(0.99), acks.Between(from, until).Quantile(0.99)) <= normal*3/2 {
			return from.Sub(killed), true
		}
	}
	return 0, false
}
