package chaos

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const fullDisk, slowDisk, hungDisk, powerCut = "full-disk", "slow-disk", "hung-disk", "power-cut"

// NeedsVolumes tells the faults that need MountVolumes, and so root.
func NeedsVolumes(fault string) bool {
	return slices.Contains([]string{fullDisk, slowDisk, hungDisk, powerCut}, fault)
}

// Plan describes a run. The seed fixes the faults, their order and lengths, and
// each worker's choices; how those interleave is up to the machine.
type Plan struct {
	Traffic
	Duration time.Duration // no fault begins after it; zero means each fault once
	Faults   []string
	// Outage, if set, is the length of an outage before each fault, which then hits the catch-up.
	Outage time.Duration
	// Progress, if set, is told of each fault as it begins.
	Progress func(fault string, side history.Side)
}

// Faults lists the faults that a Plan may name.
func Faults() []string { return slices.Sorted(maps.Keys(scripts())) }

// Run causes faults under load, and then finishes the record. Every fault comes
// once before any comes twice.
func (l *Lab) Run(ctx context.Context, plan Plan) error {
	for _, name := range plan.Faults {
		if scripts()[name] == nil {
			return fmt.Errorf("there is no fault %q: choose from %q", name, Faults())
		}
	}
	stopExtras, err := l.startExtras(ctx, plan.Traffic)
	if err != nil {
		stopExtras()
		return err
	}
	load := l.StartLoad(ctx, l.Accounts, plan.Traffic)
	err = l.torment(ctx, plan)
	caches := load.Stop()
	stopExtras()
	if ctx.Err() != nil || l.died() != nil {
		return errors.Join(err, ctx.Err())
	}
	err = errors.Join(err, l.Pair.Kick(ctx), l.Finish(ctx, caches...))
	for _, extra := range l.Extras {
		err = errors.Join(err, extra.finish(ctx, l))
	}
	return err
}

func (l *Lab) startExtras(ctx context.Context, traffic Traffic) (stopAll func(), _ error) {
	var stops []func()
	stopAll = func() {
		for _, stop := range stops {
			stop()
		}
	}
	user := len(l.Accounts)
	for _, extra := range l.Extras {
		stop, err := extra.start(ctx, l, user, traffic)
		if err != nil {
			return stopAll, err
		}
		stops, user = append(stops, stop), user+extra.Users()
	}
	return stopAll, nil
}

func (l *Lab) torment(ctx context.Context, plan Plan) error {
	r := rand.New(rand.NewPCG(plan.Seed, 2))
	end := time.Now().Add(plan.Duration)
	defer l.SetDelay(0)
	for {
		for _, i := range r.Perm(len(plan.Faults)) {
			// A slow link is no fault: it only widens the races that a linked pair must hide.
			l.SetDelay(pick(r, []time.Duration{0, 0, 2 * time.Millisecond, 40 * time.Millisecond}))
			if !sleep.For(ctx, between(r, 0, 2*time.Second)) || plan.Duration > 0 && time.Now().After(end) {
				return nil
			}
			if plan.Outage > 0 {
				if err := (script{l, ctx, r, pick(r, []history.Side{history.A, history.B})}).outage(plan.Outage); err != nil {
					return fmt.Errorf("the outage before %s: %w", plan.Faults[i], err)
				}
			}
			s := script{l, ctx, r, pick(r, []history.Side{history.A, history.B})}
			if plan.Progress != nil {
				plan.Progress(plan.Faults[i], s.side)
			}
			err := scripts()[plan.Faults[i]](s)
			if err == nil && (r.IntN(3) > 0 || plan.Outage > 0) { // otherwise the next fault may hit the recovery
				err = s.awaitBoth()
			}
			if err != nil {
				return fmt.Errorf("%s of %s: %w", plan.Faults[i], s.side, err)
			}
		}
		if plan.Duration == 0 || len(plan.Faults) == 0 {
			sleep.For(ctx, time.Until(end))
			return nil
		}
	}
}

// Drive is Run for a pair whose faults come from outside. They must have ended when the duration has.
func (c *Clients) Drive(ctx context.Context, plan Plan) error {
	load := c.StartLoad(ctx, c.Accounts, plan.Traffic)
	running, cancel := context.WithTimeout(ctx, plan.Duration)
	defer cancel()
	// Nobody tells us when a fault ends, so keep gathering proof of the link.
	for sleep.For(running, history.Calm) {
		_ = c.eachAccount(func(account string) error { return c.probeLink(running, account) }) // the record has the error
		_ = c.AwaitSafe(running)                                                               // a fault may be in force
	}
	caches := load.Stop()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return c.Finish(ctx, caches...)
}
