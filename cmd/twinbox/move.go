package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
)

type accountMoveCommand struct {
	directoryFlags
	Name    string `arg:"" help:"The account."`
	Pair    string `arg:"" optional:"" help:"The pair that is to have it."`
	Discard bool   `xor:"how" help:"Drop any mail of the account that the new pair holds from earlier."`
	Cancel  bool   `xor:"how" help:"End a move that is waiting, and leave the account where it is now."`
	Assume  bool   `xor:"how" help:"Move no mail: only tell a directory that was restored from a snapshot that the pair has it."`
}

func (c accountMoveCommand) Run() error {
	if c.Cancel == (c.Pair != "") {
		return errors.New("name the new pair, or give --cancel")
	}
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		if c.Assume {
			return move.Assume(ctx, d, c.Name, c.Pair)
		} else if !c.Cancel {
			return moveAccount(ctx, d, c.Name, c.Pair, c.Discard)
		}
		if err := move.Cancel(ctx, d, c.Name); err != nil {
			return err
		}
		_, err := awaitMove(ctx, d, c.Name)
		return err
	})
}

func moveAccount(ctx context.Context, d *directory.Client, name, to string, discard bool) error {
	if err := move.Start(ctx, d, name, to, discard); err != nil {
		return err
	}
	owner, err := awaitMove(ctx, d, name)
	if err == nil && owner != to {
		return fmt.Errorf("the move of %s was cancelled", name)
	}
	return err
}

func awaitMove(ctx context.Context, d *directory.Client, name string) (owner string, err error) {
	owner, err = move.Await(ctx, d, name, func(why string) { fmt.Fprintf(os.Stderr, "%s is waiting: %s\n", name, why) })
	if err == nil {
		fmt.Printf("%s is on pair %s\n", name, owner)
	} else if ctx.Err() != nil {
		err = fmt.Errorf("stopped watching; the servers go on moving %s unless you run `twinbox account move --cancel %[1]s`", name)
	}
	return owner, err
}

type pairClerkCommand struct{ directoryFlags }

func (c pairClerkCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		d.Clerk(ctx, slog.New(slog.NewTextHandler(os.Stderr, nil)))
		return nil
	})
}
