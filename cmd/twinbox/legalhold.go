package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// mail is how an account command reaches the servers.
func (f accountFlags) mail() (m mailFlags) {
	m.configFlag, m.etcdFlags = f.configFlag, f.etcdFlags
	return m
}

func (c accountSetCommand) setLegalHold(held bool) error {
	if err := c.mail().changeHold(c.Name, c.Key, c.Pair, held, c.DryRun); err != nil {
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
	sides := "both sides"
	if c.Pair != "" {
		sides += " of pair " + c.Pair
	}
	fmt.Printf("%s %s %s, on %s.\n", c.Name, is, under, sides)
	return nil
}

// changeHold begins or lifts one. The servers keep it with the account's mail, and not with its password.
func (m mailFlags) changeHold(name, key, pair string, held, dryRun bool) error {
	return m.withAnyOwner(name, key, func(ctx context.Context, findOn finder, key string) error {
		find := func(ctx context.Context, key, _ string) ([2]transfer.Client, error) { return findOn(ctx, key, pair) }
		if err := checkIsCopy(ctx, findOn, key, pair); err != nil {
			return err
		}
		server, err := eitherSide(ctx, find, key, "")
		if err != nil || dryRun {
			return err
		}
		if err := inStep(ctx, server); err != nil && !held {
			return fmt.Errorf("%w, so the hold stays: wait until `twinbox status` says OK", err)
		}
		if err := server.SetHold(ctx, key, held, pair != ""); err != nil {
			return err
		}
		if err := awaitHold(ctx, find, key, held); err != nil {
			return fmt.Errorf("%s has made the change, but its peer has not confirmed it: run this again once `twinbox status` says OK (%w)", server.Address, err)
		}
		return nil
	})
}

// checkIsCopy refuses a --pair that has the account itself, live or removed.
func checkIsCopy(ctx context.Context, find finder, key, pair string) error {
	if pair == "" {
		return nil
	}
	named, err := find(ctx, key, pair)
	if err != nil {
		return err
	}
	switch owner, err := find(ctx, key, ""); {
	case errors.Is(err, auth.ErrUnknown):
		return nil
	case err == nil && (owner[0].Address == named[0].Address || owner[0].Address == named[1].Address):
		return transfer.ErrOwnersHold
	default:
		return err
	}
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

// refuseIfHeld is for a command that would erase accounts. A hold that can't be asked about is a hold. d is nil for a lone pair.
func (m mailFlags) refuseIfHeld(ctx context.Context, d *directory.Client, accounts []auth.Removed) error {
	for _, r := range accounts {
		err := m.askToErase(r.Key)
		if err != nil && !errors.Is(err, merge.ErrHeld) && d != nil { // a pair's key opens no other pair
			err = d.AskToErase(ctx, r.Key)
		}
		if err != nil {
			return fmt.Errorf("%s (key %s) is unchanged: %w", r.Name, r.Key, err)
		}
	}
	return nil
}

// askToErase returns nil once a side has said that neither has a hold.
func (m mailFlags) askToErase(key string) error {
	return m.withServers(func(ctx context.Context, find finder) error {
		servers, err := find(ctx, key, "")
		if err != nil {
			return err
		}
		for _, server := range servers {
			ctx, cancel := context.WithTimeout(ctx, erasePatience/3)
			held, failure := server.HeldOnEitherSide(ctx, key)
			cancel()
			switch {
			case held:
				return merge.ErrHeld
			case failure == nil:
				return nil
			}
			err = errors.Join(err, failure)
		}
		return fmt.Errorf("neither side can say whether it is under a legal hold, so wait until `twinbox status` says OK: %w", err)
	})
}
