package main

import (
	"context"
	"fmt"
	"os"
	"time"

	"golang.org/x/term"

	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const statusTimeout = 5 * time.Second

type statusCommand struct {
	adminFlags
	JSON  bool `help:"Print one line of JSON."`
	Watch bool `short:"w" help:"Print it again every second, until Ctrl-C."`
}

func (statusCommand) Help() string {
	return "Exits with 0 if all is well, 1 for a warning, 2 if something is critical, and 3 if the configuration can't be read."
}

func (c statusCommand) Run() error {
	// A monitor may well be unable to read the key. It then sees all but the names of accounts.
	server, err := c.local()
	if server.config == nil {
		if err := c.print(status.Unchecked(err)); err != nil {
			return err
		}
		return exitWith(status.Unknown)
	}
	ctx, stop := untilSignal()
	defer stop()
	for {
		p, err := server.status(ctx)
		if err != nil {
			p = status.Silent(server.config.Side(), err)
		}
		if c.Watch && ctx.Err() != nil {
			return nil
		}
		if err := c.print(p); err != nil {
			return err
		}
		if !c.Watch {
			return exitWith(p.Health)
		}
		sleep.For(ctx, time.Second)
	}
}

func (l local) status(ctx context.Context) (status.Pair, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return l.Status(ctx)
}

func (c statusCommand) print(p status.Pair) error {
	switch {
	case c.JSON:
		return printJSON(p)
	case c.Watch && term.IsTerminal(int(os.Stdout.Fd())):
		fmt.Print("\x1b[H\x1b[J") // clear the screen
	case c.Watch:
		defer fmt.Println()
	}
	p.Print(os.Stdout)
	return nil
}
