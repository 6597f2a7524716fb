package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/ops/accounts"
)

type accountListCommand struct {
	accountFlags
	Name    string `arg:"" optional:"" account:"" help:"List only this account, or with '*@example.org' those of a domain."`
	Pair    string `placeholder:"NAME" help:"In a fleet, list only this pair's."`
	Removed bool   `help:"List the removed accounts, with their keys."`
	JSON    bool   `name:"json" help:"Print a JSON object for each account."`
}

func (c accountListCommand) Run() error {
	out := bufio.NewWriter(os.Stdout)
	err := c.withStore(c.mail(), func(ctx context.Context, store accounts.Store) error {
		do := accounts.Commands{Store: store}
		if c.Removed {
			return c.listRemoved(ctx, out, do)
		}
		return do.List(ctx, c.Name, c.Pair, func(a accounts.Account) error { return printAccount(out, a, c.JSON) })
	})
	return errors.Join(err, out.Flush())
}

func (c accountListCommand) listRemoved(ctx context.Context, out io.Writer, do accounts.Commands) error {
	all, err := do.ListRemoved(ctx, c.Name, c.Pair)
	for i := 0; err == nil && i < len(all); i++ {
		r, state := all[i], "removed"
		if r.Erased && r.Emptied {
			state = "erased"
		} else if r.Erased {
			state = "erasing"
		}
		if c.JSON {
			err = json.NewEncoder(out).Encode(map[string]any{"name": r.Name, "key": r.Key, "state": state, "at": r.At})
		} else {
			_, err = fmt.Fprintf(out, "%s  %s %s  key %s\n", r.Name, state, r.At.Format(time.RFC3339), r.Key)
		}
	}
	return err
}

// printAccount aligns no columns, as a fleet's list is too long to hold.
func printAccount(out io.Writer, r accounts.Account, asJSON bool) error {
	rules := r.AllRules()
	if asJSON {
		return json.NewEncoder(out).Encode(struct {
			Name      string    `json:"name"`
			Pair      string    `json:"pair,omitempty"`
			Quota     int64     `json:"quota,omitempty"`
			Messages  int64     `json:"message_quota,omitempty"`
			Members   []string  `json:"members,omitempty"`
			Held      auth.Hold `json:"held,omitempty"`
			Unlimited bool      `json:"quota_unlimited,omitempty"`
			Locked    bool      `json:"locked,omitempty"`
			Denied    []string  `json:"denied,omitempty"`
			Apps      []string  `json:"app_passwords,omitempty"`
		}{r.Name, r.Pair, auth.OwnLimit(r.Quota), auth.OwnLimit(r.MessageQuota), r.MemberNames(), r.Held, r.Quota == auth.Unlimited,
			rules.Lock, rules.Deny.Names(), rules.Apps.Names()})
	}
	line := r.Name
	if r.Pair != "" {
		line += "  on " + r.Pair
	}
	if r.Quota == auth.Unlimited {
		line += "  quota unlimited"
	} else if r.Quota > 0 {
		line += "  quota " + config.Size(r.Quota).String()
	}
	if auth.OwnLimit(r.MessageQuota) > 0 {
		line += fmt.Sprintf("  at most %d messages", r.MessageQuota)
	}
	if len(r.Members) > 0 {
		line += "  shared by " + strings.Join(r.MemberNames(), ", ")
	}
	if rules.Lock {
		line += "  locked"
	}
	if rules.Deny != 0 {
		line += "  denied " + rules.Deny.String()
	}
	if len(rules.Apps) > 0 {
		line += "  app passwords " + strings.Join(rules.Apps.Names(), ", ")
	}
	if r.Held != "" {
		line += "  on hold: " + string(r.Held)
	}
	_, err := fmt.Fprintln(out, line)
	return err
}
