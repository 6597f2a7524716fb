package accounts

import (
	"context"
	"strings"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/domain"
)

// A pattern is an account's name, or *@example.org for each account of a domain.

func isDomain(pattern string) bool { return strings.Contains(pattern, "*") }

// Set changes quotas, members or the services that accounts may use.
func (c Commands) Set(ctx context.Context, pattern string, s auth.Settings, dryRun bool) (Result, error) {
	if !dryRun {
		return c.apply(ctx, "set", pattern, s)
	}
	names, err := c.namesIn(ctx, pattern)
	if err != nil {
		return Result{}, err
	}
	tried, err := c.Store.Try(ctx, pattern, names, s)
	return Result{Accounts: tried}, err
}

// Lock refuses logins and ends sessions. It stops the redirects of the account's own scripts too, unless those are to be kept.
func (c Commands) Lock(ctx context.Context, pattern string, keepForwards bool) (Result, error) {
	return c.apply(ctx, "lock", pattern, auth.Settings{Rules: changeLock(pattern, true).WithForwards(keepForwards)})
}

// Unlock lifts that. An account that was locked by its name is unlocked only by its name.
func (c Commands) Unlock(ctx context.Context, pattern string) (Result, error) {
	return c.apply(ctx, "unlock", pattern, auth.Settings{Rules: changeLock(pattern, false)})
}

func changeLock(pattern string, lock bool) auth.RuleChanges {
	if isDomain(pattern) {
		return auth.ChangeDomainLock(lock)
	}
	return auth.ChangeLock(lock)
}

const verbAddApp = "app-password add"

// AddApp makes a random password for one app or device. Only its hash is kept.
func (c Commands) AddApp(ctx context.Context, name, app string) (password string, _ Result, _ error) {
	typed, stored := auth.NewAppPassword()
	result, err := c.setApp(ctx, verbAddApp, name, app, stored)
	if err != nil {
		return "", result, err
	}
	return typed, result, nil
}

// RevokeApp ends that password's sessions too.
func (c Commands) RevokeApp(ctx context.Context, name, app string) (Result, error) {
	return c.setApp(ctx, "app-password revoke", name, app, "")
}

func (c Commands) setApp(ctx context.Context, verb, name, app, stored string) (Result, error) {
	if isDomain(name) {
		return Result{}, refuse(ErrInvalid, "an app password is added or revoked for one account at a time")
	}
	return c.apply(ctx, verb, name, auth.Settings{Rules: auth.ChangeApp(app, stored)})
}

func (c Commands) apply(ctx context.Context, verb, pattern string, s auth.Settings) (result Result, err error) {
	names, err := c.namesIn(ctx, pattern)
	if err != nil {
		return result, err
	}
	var changed []Account
	result, err = c.change(ctx, verb, pattern, func(e Editor) (err error) {
		changed, err = e.Set(names, s)
		return err
	})
	result.Accounts = changed
	return result, err
}

// namesIn returns a pattern's names, of which there must be some.
func (c Commands) namesIn(ctx context.Context, pattern string) (names []string, _ error) {
	name, of, err := splitPattern(pattern)
	if err != nil || of == "" {
		return []string{name}, err
	}
	err = c.Store.Places(ctx, func(name, _ string) {
		if domain.Of(name) == of {
			names = append(names, name)
		}
	})
	if err == nil && len(names) == 0 {
		err = refuse(auth.ErrUnknown, "%w", domain.Empty(of))
	}
	return names, err
}

// splitPattern returns either a name or a domain.
func splitPattern(pattern string) (name, of string, err error) {
	if of, err = domain.InPattern(pattern); err != nil {
		return "", "", refuse(ErrInvalid, "%w", err)
	} else if of != "" {
		return "", of, nil
	}
	return pattern, "", nil
}
