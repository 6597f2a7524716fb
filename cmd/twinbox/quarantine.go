package main

import (
	"context"
	"fmt"
	"os"
	"text/tabwriter"
	"time"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/frontend/sieve"
	"twinbox.dev/twinbox/internal/ops/reach"
	"twinbox.dev/twinbox/internal/support/amount"
)

type quarantineCommand struct {
	List    quarantineListCommand    `cmd:"" help:"List an account's messages in quarantine."`
	Release quarantineReleaseCommand `cmd:"" help:"Give them to the user, as new mail. They go to a private folder if theirs has new guests."`
	Discard quarantineDiscardCommand `cmd:"" help:"Delete them for good."`
}

type quarantineFlags struct {
	mailFlags
	Account string `arg:"" account:"" help:"An account that status has named."`
	Key     string `placeholder:"KEY" help:"Choose an earlier owner of the name; see account list --removed."`
}

// rule prints the messages, and what has become of them.
func (f quarantineFlags) rule(ruling transfer.Ruling, into, outcome string) error {
	return f.withAnyOwner(f.Account, f.Key, func(ctx context.Context, find finder, key string) error {
		server, err := reach.EitherSide(ctx, find, key, "")
		if err != nil {
			return err
		}
		listed, err := server.Quarantine(ctx, key, ruling, into)
		if err != nil {
			return err
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 3, ' ', 0)
		if len(listed) > 0 {
			fmt.Fprintln(table, "FOLDER\tARRIVED (UTC)\tSIZE")
		}
		for _, m := range listed {
			fmt.Fprintf(table, "%s\t%s\t%s\n", m.Folder, time.Unix(m.Date, 0).UTC().Format(time.DateTime), amount.Size(m.Size))
		}
		fmt.Fprintln(table, amount.Count(len(listed), "message"), outcome)
		return table.Flush()
	})
}

type quarantineListCommand struct{ quarantineFlags }

func (c quarantineListCommand) Run() error { return c.rule(transfer.Leave, "", "in quarantine") }

type quarantineReleaseCommand struct {
	quarantineFlags
	Into string `placeholder:"FOLDER" help:"Put them in this folder, which is made if need be, and not where they were."`
}

func (c quarantineReleaseCommand) Run() error {
	into, err := sieve.FolderName(c.Into)
	if err != nil && c.Into != "" {
		return err
	}
	return c.rule(transfer.Release, into, "released")
}

type quarantineDiscardCommand struct {
	quarantineFlags
	riskFlag
}

func (c quarantineDiscardCommand) Run() error {
	fmt.Println("This deletes the account's quarantined messages, on both sides. Some may be mail that its user has never seen.")
	if err := c.ask(); err != nil {
		return err
	}
	return c.rule(transfer.Discard, "", "deleted")
}
