package accounts

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/reach"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// LegalHold is a change of one. The servers keep it with the account's mail, so it needs no Store.
type LegalHold struct {
	Key    string
	Held   bool
	Pair   string // to release only the copy there
	DryRun bool
}

// Set returns nil once both sides have the change.
func (h LegalHold) Set(ctx context.Context, findOn reach.Finder) error {
	find := func(ctx context.Context, key, _ string) ([2]transfer.Client, error) { return findOn(ctx, key, h.Pair) }
	if err := checkIsCopy(ctx, findOn, h.Key, h.Pair); err != nil {
		return err
	}
	server, err := reach.EitherSide(ctx, find, h.Key, "")
	if err != nil || h.DryRun {
		return err
	}
	if err := reach.InStep(ctx, server); err != nil && !h.Held {
		return fmt.Errorf("%w, so the hold stays: wait until `twinbox status` says OK", err)
	}
	if err := server.SetHold(ctx, h.Key, h.Held, h.Pair != ""); err != nil {
		return err
	}
	if err := awaitHold(ctx, find, h.Key, h.Held); err != nil {
		return refuse(ErrUnfinished, "%s has made the change, but its peer has not confirmed it: run this again once `twinbox status` says OK (%w)", server.Address, err)
	}
	return nil
}

// checkIsCopy refuses a --pair that has the account itself, live or removed.
func checkIsCopy(ctx context.Context, find reach.Finder, key, pair string) error {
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
func askHold(ctx context.Context, find reach.Finder, key string, check func(held bool, err error) error) error {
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
func awaitHold(ctx context.Context, find reach.Finder, key string, want bool) error {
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

// AskToErase is Servers' MayErase. It returns nil once a side has said that neither has a hold.
func AskToErase(ctx context.Context, find reach.Finder, key string) error {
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
}
