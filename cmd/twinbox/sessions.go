package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/support/amount"
)

type sessionsCommand struct {
	List sessionsListCommand `cmd:"" default:"withargs" help:"List who is logged in, on both sides."`
	End  sessionsEndCommand  `cmd:"" help:"End sessions, on both sides. Their clients may log in again."`
}

type sessionFlags struct {
	mailFlags
	Account string `arg:"" optional:"" help:"Only this account's, and its user's in shared mailboxes."`
	Session string `placeholder:"ID" help:"Only this one, as the mail log names it."`
	Client  string `placeholder:"IP" help:"Only those from this address."`
	JSON    bool   `help:"Print a JSON object for each."`
}

func (f sessionFlags) filter() admin.SessionFilter {
	return admin.SessionFilter{Account: f.Account, Session: f.Session, Client: f.Client}
}

// list asks every pair, since a user's shared mailboxes may be on any.
func (f sessionFlags) list(end bool) (n int, err error) {
	err = f.eachPair("", func(ctx context.Context, server transfer.Client) error {
		all, err := admin.Client(server).Sessions(ctx, f.filter(), end)
		for _, s := range all.Found {
			if n++; f.JSON {
				err = errors.Join(err, printJSON(s))
			} else {
				fmt.Println(strings.TrimSpace(fmt.Sprintf("%s  side %s  %s  from %s  session %s  for %v  %s",
					s.Account, s.Side, s.Service, s.Address, s.Session, time.Since(s.Since).Round(time.Second), s.User)))
			}
		}
		for _, problem := range all.Problems {
			err = errors.Join(err, errors.New(problem))
		}
		return err
	})
	return n, err
}

type sessionsListCommand struct{ sessionFlags }

func (c sessionsListCommand) Run() error {
	_, err := c.list(false)
	return err
}

type sessionsEndCommand struct {
	sessionFlags
	DryRun bool `help:"Only list them."`
}

func (c sessionsEndCommand) Run() error {
	if c.filter() == (admin.SessionFilter{}) {
		return errors.New("name an account, or give --session or --client")
	}
	n, err := c.list(!c.DryRun)
	if did := map[bool]string{false: "Ended", true: "Would end"}[c.DryRun]; !c.JSON {
		fmt.Printf("%s %s.\n", did, amount.Count(n, "session"))
	}
	return err
}
