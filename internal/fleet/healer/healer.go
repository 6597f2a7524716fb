// Package healer carries out package healing's plans against the directory. Any number may run, as each step is a compare-and-swap.
package healer

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// lookEvery is for wishes that run out, and for another try. All else wakes the healer.
	lookEvery = time.Second
	// mostWrites are under way at once, so that they share etcd's syncs.
	mostWrites = 32
)

// Options are a healer's parts.
type Options struct {
	Log     *slog.Logger
	Metrics prometheus.Registerer // may be nil
}

type healer struct {
	Options
	metrics    metrics
	paged      map[healing.Page]bool
	complaints rate.Sometimes
}

// Run heals until ctx ends.
func Run(ctx context.Context, client *directory.Client, o Options) {
	h := &healer{Options: o, metrics: newMetrics(o.Metrics), complaints: rate.Sometimes{Interval: time.Minute}}
	board := client.Board(o.Log)
	var following sync.WaitGroup
	defer following.Wait()
	following.Go(func() { board.Run(ctx) })
	for tick := time.Tick(lookEvery); ctx.Err() == nil; {
		began := time.Now()
		if view := board.View(); view.Current {
			plan := view.Plan(began)
			thought := time.Since(began)
			h.metrics.show(view, plan)
			h.page(plan.Pages)
			h.take(ctx, view, plan.Steps)
			sleep.For(ctx, 4*thought) // so that a storm of reports takes a fifth of a core
		} else {
			h.metrics.current.Set(0)
		}
		select {
		case <-ctx.Done():
		case <-board.Changed():
		case <-tick:
		}
	}
}

func (h *healer) take(ctx context.Context, view directory.View, steps []healing.Step) {
	var writes errgroup.Group
	writes.SetLimit(mostWrites)
	for _, step := range steps {
		writes.Go(func() error {
			err := view.Carry(ctx, step)
			if err == nil {
				h.Log.Info(step.What, "pair", step.Pair)
				h.metrics.steps.Inc()
			} else if errors.Is(err, directory.ErrConflict) { // the board is about to hear why
				return nil
			}
			return err
		})
	}
	if err := writes.Wait(); err != nil && ctx.Err() == nil {
		h.metrics.failures.Inc()
		h.complaints.Do(func() { h.Log.Warn("can't write an order: trying again", "error", err) })
		sleep.For(ctx, lookEvery/10)
	}
}

func (h *healer) page(pages []healing.Page) {
	now := map[healing.Page]bool{}
	for _, p := range pages {
		if now[p] = true; !h.paged[p] {
			h.Log.Error(p.String(), "cause", p.Cause)
			h.metrics.pages.WithLabelValues(string(p.Cause), p.Subject).Set(1)
		}
	}
	for p := range h.paged {
		if !now[p] {
			h.metrics.pages.DeleteLabelValues(string(p.Cause), p.Subject)
		}
	}
	h.paged = now
}
