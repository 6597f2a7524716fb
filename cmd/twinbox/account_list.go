package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/domain"
)

type accountListCommand struct {
	accountFlags
	Name    string `arg:"" optional:"" account:"" help:"List only this account, or with '*@example.org' those of a domain."`
	Pair    string `placeholder:"NAME" help:"In a fleet, list only this pair's."`
	Removed bool   `help:"List the removed accounts, with their keys."`
	JSON    bool   `name:"json" help:"Print a JSON object for each account."`

	domain string // if Name was a pattern
}

func (c accountListCommand) omits(name string) bool {
	return c.domain != "" && domain.Of(name) != c.domain
}

func (c accountListCommand) Run() (err error) {
	if c.domain, err = domain.InPattern(c.Name); err != nil {
		return err
	} else if c.domain != "" {
		c.Name = ""
	}
	out := bufio.NewWriter(os.Stdout)
	if c.Removed {
		return errors.Join(c.listRemoved(out), out.Flush())
	}
	err = c.with(func(s side) error { return c.listFile(out, s.Accounts) },
		func(ctx context.Context, d *directory.Client) error { return c.listFleet(ctx, out, d) })
	return errors.Join(err, out.Flush())
}

func (c accountListCommand) listFile(out io.Writer, path string) error {
	records, err := auth.List(path)
	if err == nil && c.Name != "" {
		records = slices.DeleteFunc(records, func(r auth.Record) bool { return r.Name != auth.Canonical(c.Name) })
		if len(records) == 0 {
			return fmt.Errorf("%s: %w in %s", c.Name, auth.ErrUnknown, path)
		}
	}
	for _, r := range records {
		if err == nil {
			err = c.print(out, r, "")
		}
	}
	return err
}

func (c accountListCommand) listFleet(ctx context.Context, out io.Writer, d *directory.Client) error {
	if c.Name != "" {
		a, err := d.Account(ctx, c.Name)
		if err != nil {
			return err
		}
		return c.print(out, a.Record(), a.Pair)
	}
	pairs, err := c.pairs(ctx, d)
	for _, p := range pairs {
		if err != nil {
			break
		}
		err = d.Accounts(ctx, p.Name, func(a directory.Account) error {
			if a.Pair != p.Name { // it is moving, and listed under its owner
				return nil
			}
			return c.print(out, a.Record(), a.Pair)
		})
	}
	return err
}

func (c accountListCommand) pairs(ctx context.Context, d *directory.Client) ([]directory.Pair, error) {
	if c.Pair == "" {
		return d.Pairs(ctx)
	}
	p, err := d.Pair(ctx, c.Pair)
	return []directory.Pair{p}, err
}

func (c accountListCommand) listRemoved(out io.Writer) error {
	var all []auth.Removed
	err := c.with(func(s side) (err error) {
		all, err = s.removed(c.Name)
		return err
	}, func(ctx context.Context, d *directory.Client) (err error) {
		if c.Name != "" {
			all, err = d.Removed(ctx, c.Name)
			return err
		}
		pairs, err := c.pairs(ctx, d)
		for i := 0; err == nil && i < len(pairs); i++ {
			var more []auth.Removed
			more, err = d.RemovedFrom(ctx, pairs[i].Name)
			all = append(all, more...)
		}
		return err
	})
	all = slices.DeleteFunc(all, func(r auth.Removed) bool { return c.omits(r.Name) })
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

// print aligns no columns, as a fleet's list is too long to hold.
func (c accountListCommand) print(out io.Writer, r auth.Record, pair string) error {
	if c.omits(r.Name) {
		return nil
	}
	rules := r.AllRules()
	if c.JSON {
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
		}{r.Name, pair, auth.OwnLimit(r.Quota), auth.OwnLimit(r.MessageQuota), r.MemberNames(), r.Held, r.Quota == auth.Unlimited,
			rules.Lock, rules.Deny.Names(), rules.Apps.Names()})
	}
	line := r.Name
	if pair != "" {
		line += "  on " + pair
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
