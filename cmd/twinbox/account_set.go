package main

import (
	"context"
	"errors"
	"os"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/ops/accounts"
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
	Name             string        `arg:"" account:"" help:"The account, or '*@example.org' for each of a domain."`
	Quota            *quotaFlag    `placeholder:"SIZE" help:"The most mail that it may hold, such as 2GiB, or unlimited. 0 is the server's quota.default."`
	Messages         *uint32       `placeholder:"N" help:"The most messages that it may hold. 0 is the server's max_account_messages."`
	AddMember        []string      `placeholder:"NAME" account:"" help:"Let these accounts open it with their own passwords."`
	RemoveMember     []string      `placeholder:"NAME" account:"" help:"Shut these out, and end their sessions in it."`
	Deny             auth.Services `placeholder:"SERVICES" help:"Refuse its logins to some of imap,pop3,sieve,smtp, and end those sessions."`
	Allow            auth.Services `placeholder:"SERVICES" help:"Allow them again."`
	LegalHold        bool          `xor:"hold" help:"Keep all of its mail, even what is deleted, until the hold is released."`
	ReleaseLegalHold bool          `xor:"hold" help:"Release it."`
	Key              string        `placeholder:"KEY" help:"Hold or release an earlier owner of the name; see account list --removed."`
	Pair             string        `placeholder:"PAIR" help:"Release only the copy on this pair, which doesn't own the account."`
	DryRun           bool          `help:"Only print the account as it would be."`
	JSON             bool          `help:"Print it as JSON."`
}

func (c accountSetCommand) Run() error {
	holds := c.Key != "" || c.LegalHold || c.ReleaseLegalHold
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
	case changes && holds:
		return errors.New("a legal hold, with its --key, takes a command of its own")
	case c.Pair != "" && !c.ReleaseLegalHold:
		return errors.New("--pair goes only with --release-legal-hold")
	case c.LegalHold, c.ReleaseLegalHold:
		return c.setLegalHold(c.LegalHold)
	case !changes:
		return errors.New("give --quota, --messages, --add-member, --remove-member, --deny, --allow, --legal-hold or --release-legal-hold")
	}
	result, err := c.run(func(ctx context.Context, do accounts.Commands) (accounts.Result, error) {
		return do.Set(ctx, c.Name, s, c.DryRun)
	})
	for _, a := range result.Accounts {
		if unprinted := printAccount(os.Stdout, a, c.JSON); unprinted != nil {
			return errors.Join(err, unprinted)
		}
	}
	return err
}
