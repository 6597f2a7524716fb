package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// mail is how an account command reaches the servers.
func (f accountFlags) mail() (m mailFlags) {
	m.configFlag, m.etcdFlags = f.configFlag, f.etcdFlags
	return m
}

func (c accountSetCommand) setLegalHold(held bool) error {
	if err := c.mail().changeHold(c.Name, c.Key, held, c.DryRun); err != nil {
		return err
	}
	if c.JSON {
		return printJSON(map[string]any{"name": c.Name, "legal_hold": held})
	}
	is, under := "is", "under no legal hold"
	if c.DryRun {
		is = "would be"
	}
	if held {
		under = "under a legal hold"
	}
	fmt.Printf("%s %s %s, on both sides.\n", c.Name, is, under)
	return nil
}

// changeHold begins or lifts one. The servers keep it with the account's mail, and not with its password.
func (m mailFlags) changeHold(name, key string, held, dryRun bool) error {
	key, err := m.keyAmongOwners(name, key)
	if err != nil {
		return err
	}
	return m.withServers(func(ctx context.Context, find finder) error {
		server, err := eitherSide(ctx, find, key, "")
		if err != nil || dryRun {
			return err
		}
		if err := inStep(ctx, server); err != nil && !held {
			return fmt.Errorf("%w, so the hold stays: wait until `twinbox status` says OK", err)
		}
		if err := server.SetHold(ctx, key, held); err != nil {
			return err
		}
		if err := awaitHold(ctx, find, key, held); err != nil {
			return fmt.Errorf("%s has made the change, but its peer has not confirmed it: run this again once `twinbox status` says OK (%w)", server.Address, err)
		}
		return nil
	})
}

// holdPatience is how long a side has to say whether an account is under a legal hold.
const holdPatience = 3 * time.Second

// askHold passes each side's answer to check, and returns the first error.
func askHold(ctx context.Context, find finder, key string, check func(held bool, err error) error) error {
	ctx, cancel := context.WithTimeout(ctx, holdPatience)
	defer cancel()
	servers, err := find(ctx, key, "")
	if err != nil {
		return check(false, err)
	}
	var both errgroup.Group
	for _, server := range servers {
		both.Go(func() error { return check(server.Held(ctx, key)) })
	}
	return both.Wait()
}

// awaitHold returns nil once both sides say so. A peer that lags may take a moment.
func awaitHold(ctx context.Context, find finder, key string, want bool) error {
	errUnheard := errors.New("it has not heard of it yet")
	for deadline := time.Now().Add(holdPatience); ; sleep.For(ctx, 50*time.Millisecond) {
		err := askHold(ctx, find, key, func(held bool, err error) error {
			if err == nil && held != want {
				return errUnheard
			}
			return err
		})
		if err != errUnheard || time.Now().After(deadline) {
			return err
		}
	}
}

// refuseIfHeld is for a command that would erase accounts. If no server answers it lets that go on: they erase no held mail anyway.
func (m mailFlags) refuseIfHeld(accounts []auth.Removed) (refusal error) {
	_ = m.withServers(func(ctx context.Context, find finder) error {
		for _, r := range accounts {
			refusal = errors.Join(refusal, askHold(ctx, find, r.Key, func(held bool, _ error) error {
				if held {
					return fmt.Errorf("%s (key %s): %w", r.Name, r.Key, merge.ErrHeld)
				}
				return nil
			}))
		}
		return nil
	})
	return refusal
}
