package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/domain"
)

// quotaFlag is a size, or "unlimited".
type quotaFlag config.Size

// UnmarshalText implements encoding.TextUnmarshaler.
func (q *quotaFlag) UnmarshalText(text []byte) error {
	if strings.EqualFold(string(text), "unlimited") {
		*q = auth.Unlimited
		return nil
	}
	return (*config.Size)(q).UnmarshalText(text)
}

type accountSetCommand struct {
	accountFlags
	Name         string        `arg:"" help:"The account, or '*@example.org' for each of a domain."`
	Quota        *quotaFlag    `placeholder:"SIZE" help:"The most mail that it may hold, such as 2GiB, or unlimited. 0 is the server's quota.default."`
	Messages     *uint32       `placeholder:"N" help:"The most messages that it may hold. 0 is the server's max_account_messages."`
	AddMember    []string      `placeholder:"NAME" help:"Let these accounts open it with their own passwords."`
	RemoveMember []string      `placeholder:"NAME" help:"Shut these out, and end their sessions in it."`
	Deny         auth.Services `placeholder:"SERVICES" help:"Refuse its logins to some of imap,pop3,sieve,smtp, and end those sessions."`
	Allow        auth.Services `placeholder:"SERVICES" help:"Allow them again."`
	LegalHold    *bool         `negatable:"release-legal-hold" help:"Keep all of its mail, even what is deleted, until the hold is released."`
	Key          string        `placeholder:"KEY" help:"Hold or release an earlier owner of the name; see account list --removed."`
	DryRun       bool          `help:"Only print the account as it would be."`
	JSON         bool          `help:"Print it as JSON."`
}

func (c accountSetCommand) Run() error {
	holds := c.Key != "" || c.LegalHold != nil
	if holds && strings.Contains(c.Name, "*") {
		return errors.New("a legal hold is begun or released for one account at a time")
	}
	return c.forEach(c.Name, func(name string, trial bool) error {
		one, out := c, io.Writer(os.Stdout)
		if trial {
			one.DryRun, out = true, io.Discard
		}
		one.Name = name
		return one.set(out)
	})
}

// forEach changes one account, or each of a domain once a trial has succeeded for all of them.
func (f accountFlags) forEach(pattern string, change func(name string, trial bool) error) error {
	of, err := domain.InPattern(pattern)
	switch {
	case err != nil:
		return err
	case of == "":
		return change(pattern, false)
	}
	names, err := f.namesIn(of)
	if err != nil {
		return err
	}
	for _, name := range names {
		if err := change(name, true); err != nil {
			return fmt.Errorf("nothing was changed: %s: %w", name, err)
		}
	}
	for _, name := range names {
		if err := change(name, false); err != nil {
			return fmt.Errorf("stopped at %s: %w", name, err)
		}
	}
	return nil
}

// set changes one account.
func (c accountSetCommand) set(out io.Writer) error {
	rules, err := auth.ChangeSwitches(c.Deny, c.Allow)
	if err != nil {
		return err
	}
	s := auth.Settings{Quota: (*int64)(c.Quota), Add: c.AddMember, Remove: c.RemoveMember, Rules: rules}
	if c.Messages != nil {
		s.MessageQuota = new(int64(*c.Messages))
	}
	changes := s.ChangesQuotaOrMembers() || len(rules) > 0
	switch {
	case changes && (c.LegalHold != nil || c.Key != ""):
		return errors.New("a legal hold, with its --key, takes a command of its own")
	case c.LegalHold != nil:
		return c.setLegalHold(*c.LegalHold)
	case !changes:
		return errors.New("give --quota, --messages, --add-member, --remove-member, --deny, --allow, --legal-hold or --release-legal-hold")
	}
	r, pair, err := c.apply("set", c.Name, s, c.DryRun)
	if err != nil {
		return err
	}
	return accountListCommand{JSON: c.JSON}.print(out, r, pair)
}

// apply returns the account as it then is, and in a fleet its pair.
func (f accountFlags) apply(verb, name string, s auth.Settings, dryRun bool) (r auth.Record, pair string, err error) {
	inFile := func(at side) (err error) {
		if len(s.Rules) > 0 {
			err = f.checkObeyed(at)
		}
		if err == nil {
			r, err = at.Set(name, s, dryRun)
		}
		return err
	}
	inFleet := func(ctx context.Context, d *directory.Client) error {
		a, err := d.Set(ctx, name, s, dryRun)
		r, pair = a.Record(), a.Pair
		return err
	}
	if dryRun {
		err = f.with(inFile, inFleet)
	} else {
		err = f.edit(verb, name, inFile, inFleet)
	}
	return r, pair, err
}
