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
	Name         string     `arg:"" help:"The account, or '*@example.org' for each of a domain."`
	Quota        *quotaFlag `placeholder:"SIZE" help:"The most mail that it may hold, such as 2GiB, or unlimited. 0 is the server's quota.default."`
	Messages     *uint32    `placeholder:"N" help:"The most messages that it may hold. 0 is the server's max_account_messages."`
	AddMember    []string   `placeholder:"NAME" help:"Let these accounts open it with their own passwords."`
	RemoveMember []string   `placeholder:"NAME" help:"Shut these out, and end their sessions in it."`
	LegalHold    *bool      `negatable:"release-legal-hold" help:"Keep all of its mail, even what is deleted, until the hold is released."`
	Key          string     `placeholder:"KEY" help:"Hold or release an earlier owner of the name; see account list --removed."`
	DryRun       bool       `help:"Only print the account as it would be."`
	JSON         bool       `help:"Print it as JSON."`
}

func (c accountSetCommand) Run() error {
	of, err := domain.InPattern(c.Name)
	switch {
	case err != nil:
		return err
	case of == "":
		return c.set(os.Stdout)
	case c.Key != "" || c.LegalHold != nil:
		return errors.New("a legal hold is begun or released for one account at a time")
	}
	names, err := c.namesIn(of)
	if err != nil {
		return err
	}
	trial := c
	trial.DryRun = true
	for _, trial.Name = range names {
		if err := trial.set(io.Discard); err != nil {
			return fmt.Errorf("nothing was changed: %s: %w", trial.Name, err)
		}
	}
	for _, c.Name = range names {
		if err := c.set(os.Stdout); err != nil {
			return fmt.Errorf("stopped at %s: %w", c.Name, err)
		}
	}
	return nil
}

// set changes one account.
func (c accountSetCommand) set(out io.Writer) error {
	s := auth.Settings{Quota: (*int64)(c.Quota), Add: c.AddMember, Remove: c.RemoveMember}
	if c.Messages != nil {
		s.MessageQuota = new(int64(*c.Messages))
	}
	changes := s.Quota != nil || s.MessageQuota != nil || len(s.Add)+len(s.Remove) > 0
	switch {
	case changes && (c.LegalHold != nil || c.Key != ""):
		return errors.New("a legal hold, with its --key, takes a command of its own")
	case c.LegalHold != nil:
		return c.setLegalHold(*c.LegalHold)
	case !changes:
		return errors.New("give --quota, --messages, --add-member, --remove-member, --legal-hold or --release-legal-hold")
	}
	var r auth.Record
	var pair string
	inFile := func(at side) (err error) {
		r, err = at.Set(c.Name, s, c.DryRun)
		return err
	}
	inFleet := func(ctx context.Context, d *directory.Client) error {
		a, err := d.Set(ctx, c.Name, s, c.DryRun)
		r, pair = a.Record(), a.Pair
		return err
	}
	var err error
	if c.DryRun {
		err = c.with(inFile, inFleet)
	} else {
		err = c.edit("set", c.Name, inFile, inFleet)
	}
	if err != nil {
		return err
	}
	return accountListCommand{JSON: c.JSON}.print(out, r, pair)
}
