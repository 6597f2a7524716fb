package main

import (
	"context"
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/transfer"
)

// pairNames returns those of a fleet's pairs, or one "" for a lone pair.
func (m mailFlags) pairNames() (names []string, err error) {
	err = m.accounts().with(func(side) error {
		names = []string{""}
		return nil
	}, func(ctx context.Context, d *directory.Client) error {
		pairs, err := d.Pairs(ctx)
		for _, p := range pairs {
			names = append(names, p.Name)
		}
		return err
	})
	return names, err
}

// eachPair calls work with a server of an account's pair or, if that is "", with one of every pair. A pair that fails doesn't stop the others.
func (m mailFlags) eachPair(account string, work func(context.Context, transfer.Client) error) (err error) {
	key, pairs := "", []string{""}
	if account != "" {
		key, err = m.keyOf(account)
	} else {
		pairs, err = m.pairNames()
	}
	if err != nil {
		return err
	}
	return m.withServers(func(ctx context.Context, find finder) (problems error) {
		for _, pair := range pairs {
			server, err := eitherSide(ctx, find, key, pair)
			if err == nil {
				err = work(ctx, server)
			}
			if err != nil && pair != "" {
				err = fmt.Errorf("pair %s: %w", pair, err)
			}
			if problems = errors.Join(problems, err); ctx.Err() != nil {
				break
			}
		}
		return problems
	})
}
