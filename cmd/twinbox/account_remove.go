package main

import (
	"context"
	"fmt"

	"twinbox.dev/twinbox/internal/ops/accounts"
)

type accountRemoveCommand struct {
	accountFlags
	Name string `arg:"" account:"" help:"The account."`
}

func (c accountRemoveCommand) Run() error {
	_, err := c.run(func(ctx context.Context, do accounts.Commands) (accounts.Result, error) {
		return do.Remove(ctx, c.Name)
	})
	return err
}

// removedFlags names one or all of a name's removed owners.
type removedFlags struct {
	accountFlags
	Name string `arg:"" account:"" help:"The account."`
	Key  string `placeholder:"KEY" help:"Which of the name's owners, if it has had several; see account list --removed."`
}

type accountRestoreCommand struct{ removedFlags }

func (c accountRestoreCommand) Run() error {
	_, err := c.run(func(ctx context.Context, do accounts.Commands) (accounts.Result, error) {
		return do.Restore(ctx, c.Name, c.Key)
	})
	return err
}

type accountEraseCommand struct {
	removedFlags
	DryRun bool `help:"Say whose mail would be erased, and change nothing."`
}

func (accountEraseCommand) Help() string {
	return "It erases the mail of every removed owner of the name, and never the present owner's. " +
		"The sides of a lone pair must be linked. Exits with 0 once both have erased it. Backups are not touched."
}

func (c accountEraseCommand) Run() error {
	result, err := c.run(func(_ context.Context, do accounts.Commands) (accounts.Result, error) {
		ctx, stop := untilSignal() // on a lone pair too, as it then says how far it has got
		defer stop()
		return do.Erase(ctx, c.Name, c.Key, c.DryRun)
	})
	switch {
	case err != nil:
		return err
	case c.DryRun:
		for _, r := range result.Removed {
			fmt.Printf("Would erase %s (key %s).\n", r.Name, r.Key)
		}
	default:
		fmt.Printf("Erased the mail of %s on both sides.\n", c.Name)
	}
	return nil
}
