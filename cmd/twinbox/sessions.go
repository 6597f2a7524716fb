package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/domain"
)

type sessionsCommand struct {
	List sessionsListCommand `cmd:"" default:"withargs" help:"List who is logged in, on both sides."`
	End  sessionsEndCommand  `cmd:"" help:"End sessions, on both sides. Their clients may log in again."`
}

type sessionFlags struct {
	mailFlags
	Account string `arg:"" optional:"" account:"" help:"Only this account's, and its user's in shared mailboxes. '*@example.org' is all of a domain."`
	Session string `placeholder:"ID" help:"Only this one, as the mail log names it."`
	Client  string `placeholder:"IP" help:"Only those from this address."`
	JSON    bool   `help:"Print a JSON object for each."`
}

func (f sessionFlags) filter() admin.SessionFilter {
	return admin.SessionFilter{Account: f.Account, Session: f.Session, Client: f.Client}
}

// list asks every pair, since a user's shared mailboxes may be on any.
func (f sessionFlags) list(end bool) (n int, err error) {
	of, err := domain.InPattern(f.Account)
	if err != nil {
		return 0, err
	}
	ask := func(ctx context.Context, server transfer.Client) error {
		all, err := f.ask(ctx, admin.Client(server), of, end)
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
	}
	err = f.orRecalling("", func() error { return f.eachPair("", ask) })
	return n, err
}

// ask chooses a domain's sessions here, as a side of an earlier release would say that it has none.
func (f sessionFlags) ask(ctx context.Context, server admin.Client, of string, end bool) (admin.Sessions, error) {
	if of == "" {
		return server.Sessions(ctx, f.filter(), end)
	}
	f.Account = ""
	open, err := server.Sessions(ctx, f.filter(), false)
	all, asked := admin.Sessions{Problems: open.Problems}, map[string]bool{}
	for _, s := range open.Found {
		f.Account = s.Account
		if domain.Of(s.Account) != of {
			f.Account = s.User
		}
		switch {
		case domain.Of(f.Account) != of:
		case !end:
			all.Found = append(all.Found, s)
		case !asked[f.Account] && err == nil:
			var ended admin.Sessions
			ended, err = server.Sessions(ctx, f.filter(), true)
			asked[f.Account] = true
			all.Found, all.Problems = append(all.Found, ended.Found...), slices.Compact(append(all.Problems, ended.Problems...))
		}
	}
	return all, err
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
