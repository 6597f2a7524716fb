package main

import (
	"cmp"
	"fmt"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/support/amount"
)

type backupCommand struct {
	adminFlags
	Dir   string `arg:"" help:"The folder that holds this server's backups. Each is a folder in it."`
	Admin string `placeholder:"HOST:PORT" help:"The server's admin port, if this runs on another machine."`
	Check bool   `help:"Take none, but read the newest (or the one named) and check every file and every message."`
}

func (c backupCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	if c.Check {
		dir, err := backup.Check(ctx, c.Dir)
		if err == nil {
			fmt.Printf("%s is sound\n", dir)
		}
		return err
	}
	server, err := c.local()
	if err != nil {
		return err
	}
	from := transfer.Client{Address: cmp.Or(c.Admin, server.Address), Via: server.Via}
	behind := inStep(ctx, from)
	t, err := backup.Take(ctx, from, c.Dir)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s: %s, of which %s is new\n", t.Dir, amount.Size(t.Bytes), amount.Size(t.Copied))
	warnOfLack(from, behind)
	return t.Whole(ctx)
}
