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
	Check bool   `help:"Take none, but read the newest (or the one named) and check every file."`
}

func (c backupCommand) Run() error {
	if c.Check {
		dir, err := backup.Check(c.Dir)
		if err == nil {
			fmt.Printf("%s is sound\n", dir)
		}
		return err
	}
	server, err := c.local()
	if err != nil {
		return err
	}
	ctx, stop := untilSignal()
	defer stop()
	from := transfer.Client{Address: cmp.Or(c.Admin, server.Address), Via: server.Via}
	behind := inStep(ctx, from)
	t, err := backup.Take(ctx, from, c.Dir)
	if err == nil {
		fmt.Printf("Wrote %s: %s, of which %s is new\n", t.Dir, amount.Size(t.Bytes), amount.Size(t.Copied))
		warnOfLack(from, behind)
	}
	return err
}
