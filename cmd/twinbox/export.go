package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/ops/maildir"
	"twinbox.dev/twinbox/internal/support/amount"
)

type exportCommand struct {
	mailFlags
	Account string `arg:"" help:"The account."`
	Dir     string `arg:"" help:"The new folder to write to."`
	Key     string `placeholder:"KEY" help:"Read the mail of an earlier owner of the name; see account list --removed."`
	Pair    string `placeholder:"NAME" help:"Read what this pair of the fleet holds, though it doesn't own the account."`
}

func (c exportCommand) Run() error {
	return c.withServers(func(ctx context.Context, find finder) error {
		key, err := c.keyOf(c.Account)
		if err != nil {
			return err
		}
		if c.Key != "" {
			if c.Key != key && auth.NameOf(c.Key) != auth.Canonical(c.Account) {
				return fmt.Errorf("%s is no key of %s; see `twinbox account list --removed`, and give the name that the key begins with", c.Key, c.Account)
			}
			key = c.Key
		}
		server, err := eitherSide(ctx, find, key, c.Pair)
		if err != nil {
			return err
		}
		behind := inStep(ctx, server)
		var p merge.Parcel
		create := sync.OnceValues(func() (*maildir.Writer, error) { return maildir.Create(c.Dir, &p) })
		messages := 0
		if err := server.Pack(ctx, key, &p, func(_ string, _ int64, content io.Reader) error {
			w, err := create()
			if messages++; err != nil {
				return err
			}
			return w.Write(content)
		}); err != nil {
			return err
		}
		w, err := create()
		if err != nil {
			return err
		}
		if len(w.Dropped) > 0 {
			fmt.Fprintf(os.Stderr, "A Maildir has room for 26 keywords in a folder, so some messages lack: %s\n", strings.Join(w.Dropped, " "))
		}
		for _, folder := range w.Shortened {
			fmt.Fprintf(os.Stderr, "The name of the folder %q is too long for a file system, so it is in %s\n", folder[0], folder[1])
		}
		fmt.Printf("Wrote %s to %s\n", amount.Count(messages, "message"), c.Dir)
		if warnOfLack(server, behind); p.Hidden > 0 {
			return fmt.Errorf("the export lacks %s that this server can't read: see `twinbox status` and `twinbox loss`", amount.Count(p.Hidden, "message"))
		}
		return nil
	})
}
