package main

import (
	"context"
	"errors"
	"fmt"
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
	Name         string        `arg:"" account:"" help:"The account, or '*@example.org' for each of a domain."`
	Quota        *quotaFlag    `placeholder:"SIZE" help:"The most mail that it may hold, such as 2GiB, or unlimited. 0 is the server's quota.default."`
	Messages     *uint32       `placeholder:"N" help:"The most messages that it may hold. 0 is the server's max_account_messages."`
	AddMember    []string      `placeholder:"NAME" account:"" help:"Let these accounts open it with their own passwords."`
	RemoveMember []string      `placeholder:"NAME" account:"" help:"Shut these out, and end their sessions in it."`
	Deny         auth.Services `placeholder:"SERVICES" help:"Refuse its logins to some of imap,pop3,sieve,smtp, and end those sessions."`
	Allow        auth.Services `placeholder:"SERVICES" help:"Allow them again."`
	LegalHold    *bool         `negatable:"release-legal-hold" help:"Keep all of its mail, even what is deleted, until the hold is released."`
	Key          string        `placeholder:"KEY" help:"Hold or release an earlier owner of the name; see account list --removed."`
	Pair         string        `placeholder:"PAIR" help:"Release only the copy on this pair, which doesn't own the account."`
	DryRun       bool          `help:"Only print the account as it would be."`
	JSON         bool          `help:"Print it as JSON."`
}

func (c accountSetCommand) Run() error {
	holds := c.Key != "" || c.LegalHold != nil
	if holds && strings.Contains(c.Name, "*") {
		return errors.New("a legal hold is begun or released for one account at a time")
	}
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
	case c.Pair != "" && (c.LegalHold == nil || *c.LegalHold):
		return errors.New("--pair goes only with --release-legal-hold")
	case c.LegalHold != nil:
		return c.setLegalHold(*c.LegalHold)
	case !changes:
		return errors.New("give --quota, --messages, --add-member, --remove-member, --deny, --allow, --legal-hold or --release-legal-hold")
	}
	return c.apply("set", c.Name, s, c.DryRun, func(r auth.Record, pair string) error {
		return accountListCommand{JSON: c.JSON}.print(os.Stdout, r, pair)
	})
}

// apply changes one account, or each of a domain once a trial has succeeded for all of them.
// report is given each account as it then is, and in a fleet its pair.
func (f accountFlags) apply(verb, pattern string, s auth.Settings, dryRun bool, report func(r auth.Record, pair string) error) error {
	names := []string{pattern}
	of, err := domain.InPattern(pattern)
	if err == nil && of != "" {
		names, err = f.namesIn(of)
	}
	if err != nil {
		return err
	}
	var records []auth.Record
	inFile := func(at side) (err error) { // in one edit, as each costs both servers a review of all accounts
		records, err = at.Set(names, s, dryRun)
		return err
	}
	inFleet := func(ctx context.Context, d *directory.Client) error {
		set := func(name string) error {
			a, err := d.Set(ctx, name, s, dryRun)
			if err != nil {
				return err
			}
			return report(a.Record(), a.Pair)
		}
		if of == "" {
			return set(pattern)
		}
		for _, name := range names {
			if _, err := d.Set(ctx, name, s, true); err != nil {
				return fmt.Errorf("nothing was changed: %s: %w", name, err)
			}
		}
		for _, name := range names {
			if err := set(name); err != nil {
				return fmt.Errorf("stopped at %s: %w", name, err)
			}
		}
		return nil
	}
	if dryRun {
		err = f.with(inFile, inFleet)
	} else {
		err = f.edit(verb, pattern, inFile, inFleet)
	}
	for _, r := range records {
		if err == nil {
			err = report(r, "")
		}
	}
	return err
}
