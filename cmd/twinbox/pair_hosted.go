package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
)

// waitFlag is for commands that leave the work to the healer and the agents, which go on with it if the command ends.
type waitFlag struct {
	NoWait bool `help:"Don't wait for the hosts to do it."`
}

// startPatience is how long a new pair may take to link.
const startPatience = 2 * time.Minute

func (c pairAddCommand) found() error {
	if c.Replace || len(slices.Concat(c.IMAP, c.LMTP, c.POP3, c.Sieve, c.SASL, c.Admin)) > 0 {
		return errors.New("hosts choose a pair's addresses themselves: leave the ports and --replace out, or name both machines")
	}
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		var step healing.Step
		err := changeFleet(ctx, d, func(v directory.View) (err error) {
			if _, exists := v.Pairs[c.Name]; exists {
				step.Order = v.Pairs[c.Name].Order
				return nil
			}
			if step, err = v.Found(c.Name, time.Now()); err != nil {
				return err
			}
			return v.FoundPair(ctx, step)
		})
		if err != nil {
			return err
		}
		fmt.Printf("Pair %s has side a on %s, and side b on %s.\n", c.Name, step.Order.Hosts[0], step.Order.Hosts[1])
		if c.NoWait {
			return nil
		}
		ctx, cancel := context.WithTimeoutCause(ctx, startPatience, fmt.Errorf("its sides have not linked within %v: see `twinbox host list`", startPatience))
		defer cancel()
		return awaitFleet(ctx, d, func(v directory.View) (bool, error) {
			state := v.Plan(time.Now()).Pairs[c.Name]
			return state == healing.Whole || state == healing.Moving, nil
		})
	})
}

// changeFleet repeats a change for as long as another comes between its reading and its writing.
func changeFleet(ctx context.Context, d *directory.Client, change func(directory.View) error) error {
	for {
		v, err := d.ReadFleet(ctx)
		if err == nil {
			err = change(v)
		}
		if !errors.Is(err, directory.ErrConflict) {
			return err
		}
	}
}

// awaitFleet returns once done says so, or fails.
func awaitFleet(ctx context.Context, d *directory.Client, done func(directory.View) (bool, error)) error {
	var following sync.WaitGroup
	defer following.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	board := d.Board(slog.New(slog.DiscardHandler))
	following.Go(func() { board.Run(ctx) })
	for tick := time.Tick(time.Second); ; {
		if v := board.View(); v.Current {
			if ok, err := done(v); ok || err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-board.Changed():
		case <-tick:
		}
	}
}
