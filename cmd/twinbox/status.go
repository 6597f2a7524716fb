package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"time"

	"golang.org/x/term"

	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const statusTimeout = 5 * time.Second

type statusCommand struct {
	mailFlags
	Fleet bool   `help:"Ask every pair of the fleet. That is the default with a directory and no configuration."`
	Pair  string `placeholder:"NAME" help:"Ask this pair of the fleet."`
	JSON  bool   `help:"Print one line of JSON."`
	Watch bool   `short:"w" help:"Print it again every second, until Ctrl-C."`
}

func (statusCommand) Help() string {
	return "Exits with 0 if all is well, 1 for a warning, 2 if something is critical, and 3 if the configuration or the directory can't be read."
}

// report is how a pair or a fleet stands.
type report interface{ Print(io.Writer) }

func (c statusCommand) Run() error {
	// A monitor may well be unable to read the key. It then sees all but the names of accounts.
	server, err := c.local()
	switch {
	case c.Fleet || c.Pair != "" || len(c.Directory) > 0 && errors.Is(err, fs.ErrNotExist) && server.config == nil:
		if err = c.reportFleet(); err == nil {
			return nil
		}
	case server.config != nil:
		ctx, stop := untilSignal()
		defer stop()
		return c.report(ctx, func() (report, status.Health) {
			p, err := server.status(ctx)
			if err != nil {
				p = status.Silent(server.config.Side(), err)
			}
			return p, p.Health
		})
	}
	if err := c.print(status.Unchecked(err)); err != nil {
		return err
	}
	return exitWith(status.Unknown)
}

// report prints what ask returns: once, or until ctx ends.
func (c statusCommand) report(ctx context.Context, ask func() (report, status.Health)) error {
	for {
		r, health := ask()
		if c.Watch && ctx.Err() != nil {
			return nil
		}
		if err := c.print(r); err != nil {
			return err
		}
		if !c.Watch {
			return exitWith(health)
		}
		sleep.For(ctx, time.Second)
	}
}

func (l local) status(ctx context.Context) (status.Pair, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return l.Status(ctx)
}

func (c statusCommand) print(p report) error {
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
