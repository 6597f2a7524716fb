package main

import (
	"context"
	"fmt"
	"os"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/inspect"
	"twinbox.dev/twinbox/internal/ops/reach"
)

type inspectCommand struct {
	mailFlags
	Account string `arg:"" account:"" help:"The account's name. In a fleet it may be on any pair."`
	Folder  string `placeholder:"NAME" help:"List this folder's newest messages too, and only its promotions."`
	Limit   int    `default:"200" placeholder:"N" help:"The most messages and promotions to list for each side (${default}, and at most 10000)."`
	JSON    bool   `help:"Print JSON."`
}

func (c inspectCommand) Run() error {
	return c.withServers(func(ctx context.Context, find finder) error {
		client, err := c.toAsk(ctx, find)
		if err != nil {
			return err
		}
		folder := mailbox.FolderName(c.Folder)
		p, err := client.Inspect(ctx, inspect.Request{Account: c.Account, Folder: folder, Limit: c.Limit})
		if err != nil {
			return err
		}
		if folder != "" && !p.Has(folder) {
			return fmt.Errorf("found no folder %q in %s; leave out --folder to see which there are", folder, p.Account)
		}
		if c.JSON {
			return printJSON(p)
		}
		p.Print(os.Stdout)
		return nil
	})
}

// toAsk returns the server of a lone pair that the configuration names, as its peer may be out of reach.
func (c inspectCommand) toAsk(ctx context.Context, find finder) (admin.Client, error) {
	if local, err := c.local(); len(c.Directory) == 0 && (local.config == nil || !local.config.InFleet()) {
		return local.Client, err
	}
	s, err := reach.EitherSide(ctx, find, c.Account, "")
	return admin.Client(s), err
}
