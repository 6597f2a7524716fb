package main

import (
	"cmp"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/support/amount"
)

type rebalanceCommand struct {
	directoryFlags
	planFlags
}

func (c rebalanceCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error { return c.rebalance(ctx, d, "") })
}

// planFlags is part of the commands that move many accounts.
type planFlags struct {
	DryRun   bool `help:"Print the moves, and change nothing."`
	Parallel int  `default:"32" placeholder:"N" help:"How many accounts move at once (${default})."`
}

// rebalance finishes the moves that are under way, as they would upset the counts, and then makes its own.
func (f planFlags) rebalance(ctx context.Context, d *directory.Client, drain string) error {
	moving, err := d.Moving(ctx)
	if err != nil {
		return err
	}
	for _, name := range moving {
		if f.DryRun {
			fmt.Printf("%s is moving already\n", name)
		} else if _, err := awaitMove(ctx, d, name); err != nil {
			return err
		}
	}
	plan, err := move.Plan(ctx, d, drain)
	if err != nil {
		return err
	}
	if f.DryRun {
		for _, p := range plan {
			fmt.Printf("%s would move from pair %s to %s\n", p.Account, p.From, p.To)
		}
		fmt.Printf("%s to move\n", amount.Count(len(plan), "account"))
		return nil
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(max(f.Parallel, 1))
	for _, p := range plan {
		if running.Err() == nil {
			group.Go(func() error { return moveAccount(running, d, p.Account, p.To, false) })
		}
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); err != nil {
		return fmt.Errorf("%w; run the command again for the rest", err)
	}
	fmt.Printf("%s moved\n", amount.Count(len(plan), "account"))
	return nil
}
