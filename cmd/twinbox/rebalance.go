package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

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

// rebalance moves the domains that are kept on one pair, and then single accounts.
func (f planFlags) rebalance(ctx context.Context, d *directory.Client, drain string) error {
	return f.whenStill(ctx, d, func() error {
		kept, err := move.Keepers(ctx, d, drain)
		if err != nil {
			return err
		}
		gathered, err := f.gather(ctx, d, kept)
		if err != nil {
			return err
		}
		return f.spread(ctx, d, drain, gathered)
	})
}

// whenStill finishes the moves that are under way, as they would upset the counts, and then calls work.
func (f planFlags) whenStill(ctx context.Context, d *directory.Client, work func() error) error {
	if !f.DryRun {
		unlock, err := d.Lock(ctx, directory.ForPlan, sayLocked)
		if err != nil {
			return err
		}
		defer unlock()
	}
	moving, err := d.Moving(ctx)
	if err != nil {
		return err
	}
	for _, name := range moving {
		if f.DryRun {
			fmt.Printf("%s is moving already\n", name)
		} else if err := finishMove(ctx, d, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	return work()
}

func printPlan(plan []move.Planned) {
	for _, p := range plan {
		fmt.Printf("%s would move from pair %s to %s\n", p.Account, p.From, p.To)
	}
}

// spread evens out the pairs. Accounts that share folders stay where they are, unless their pair is being drained: then they go together.
func (f planFlags) spread(ctx context.Context, d *directory.Client, drain string, gathered []move.Planned) error {
	pinned := map[string]bool{}
	for _, p := range gathered { // a dry run has left them where they were
		pinned[p.Account] = true
	}
	for moved := len(gathered); ; {
		plan, err := move.Plan(ctx, d, drain, pinned)
		if err != nil {
			return err
		}
		if f.DryRun {
			printPlan(plan)
			fmt.Printf("%s to move\n", amount.Count(moved+len(plan), "account"))
			return nil
		}
		tied, err := f.moveEach(ctx, d, plan)
		moved += len(plan) - len(tied)
		for i := 0; err == nil && i < len(tied); i++ {
			var n int
			n, err = moveTied(ctx, d, tied[i])
			moved, pinned[tied[i].Account] = moved+n, true
		}
		if err != nil {
			return fmt.Errorf("%w; run the command again for the rest", err)
		}
		if len(tied) == 0 {
			fmt.Printf("%s moved\n", amount.Count(moved, "account"))
			return nil
		}
	}
}

// finishMove awaits a move that is under way. It gives up one of an earlier plan's that has partners, as that command would have.
// It goes on with one that was taking its partners to the pair that keeps its domain.
func finishMove(ctx context.Context, d *directory.Client, name string) error {
	_, tied := awaitMove(ctx, d, name)
	if !errors.As(tied, new(move.Tied)) {
		return tied
	}
	to, err := move.BeingGathered(ctx, d, name)
	if err != nil {
		return err
	}
	if to == "" {
		return giveUp(ctx, d, name)
	}
	_, err = moveAccount(ctx, d, name, to, false, false)
	return err
}

// moveEach returns the moves that it has given up, as they would have parted accounts that share folders.
func (f planFlags) moveEach(ctx context.Context, d *directory.Client, plan []move.Planned) (tied []move.Planned, _ error) {
	var mu sync.Mutex
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(max(f.Parallel, 1))
	for i := 0; i < len(plan) && running.Err() == nil; i++ {
		group.Go(func() error {
			p := plan[i]
			if err := p.Start(running, d); err != nil {
				return err
			}
			switch owner, err := awaitMove(running, d, p.Account); {
			case errors.As(err, new(move.Tied)):
				mu.Lock()
				tied = append(tied, p)
				mu.Unlock()
				return giveUp(running, d, p.Account)
			case err == nil && owner != p.To:
				return fmt.Errorf("the move of %s was cancelled", p.Account)
			default:
				return err
			}
		})
	}
	err := cmp.Or(group.Wait(), ctx.Err())
	return tied, err
}

func giveUp(ctx context.Context, d *directory.Client, name string) error {
	if err := move.GiveUp(ctx, d, name); err != nil {
		return err
	}
	_, err := move.Await(ctx, d, name, func(why string) { sayWaiting(name, why) })
	return err
}

// moveTied moves an account with its partners if its pair is being drained, and returns how many that were.
func moveTied(ctx context.Context, d *directory.Client, p move.Planned) (int, error) {
	if a, err := d.Account(ctx, p.Account); err != nil || a.Pair != p.From { // it has gone with another
		return 0, err
	}
	from, err := d.Pair(ctx, p.From)
	if err != nil {
		return 0, err
	}
	if !from.Draining {
		fmt.Printf("%s stays on pair %s, as it shares folders there\n", p.Account, p.From)
		return 0, nil
	}
	return moveAccount(ctx, d, p.Account, p.To, false, false)
}
