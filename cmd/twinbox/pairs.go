package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/accounts"
	"twinbox.dev/twinbox/internal/ops/manage"
	"twinbox.dev/twinbox/internal/ops/reach"
	"twinbox.dev/twinbox/internal/support/domain"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// pairNames returns those of a fleet's pairs, or one "" for a lone pair.
func (m mailFlags) pairNames() (names []string, err error) {
	if m.recalled != nil {
		for _, p := range m.recalled.Pairs {
			names = append(names, p.Name)
		}
		return names, nil
	}
	err = m.withStore(func(ctx context.Context, store accounts.Store) (err error) {
		names, err = store.Pairs(ctx)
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
	return m.withOwner(account, key, func(ctx context.Context, find finder) (problems error) {
		for _, pair := range pairs {
			server, err := reach.EitherSide(ctx, find, key, pair)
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

// forAll carries out a request for every account, or all of a domain. The pairs are asked in turn, so one that moves meanwhile may be on none of them
// at the right time. The directory tells which were passed over, and their new pairs are asked again.
func (m mailFlags) forAll(r manage.Request, visit func(manage.Line)) error {
	const rounds, pause = 5, 500 * time.Millisecond // for a pair to hear that it has an account
	pairs, err := m.pairNames()
	if err != nil {
		return err
	}
	return m.withServers(func(ctx context.Context, find finder) (problems error) {
		covered, failed := map[string]bool{}, map[string]bool{}
		ask := func(pair string, among []string) {
			if ctx.Err() != nil {
				return
			}
			var accounts []string
			server, err := reach.EitherSide(ctx, find, "", pair)
			if r.Among = among; err == nil {
				accounts, err = manage.Client(server).Cover(ctx, r, visit)
			}
			for _, name := range accounts {
				covered[name] = true
			}
			if err != nil && pair != "" {
				err, failed[pair] = fmt.Errorf("pair %s: %w", pair, err), true
			}
			problems = errors.Join(problems, err)
		}
		for _, pair := range pairs {
			ask(pair, nil)
		}
		covers := r.Covers()
		for round := 0; ctx.Err() == nil; round++ {
			missed, err := m.places(func(name, pair string) bool { return covers(name) && !covered[name] && !failed[pair] })
			nobody := len(covered)+len(missed) == 0 && errors.Join(problems, err) == nil
			switch {
			case nobody && !r.All:
				return domain.Empty(r.Domain())
			case err != nil || len(missed) == 0:
				return errors.Join(problems, err)
			case round == rounds:
				return errors.Join(problems, fmt.Errorf("these accounts were passed over, as they are moving or their pairs have yet to hear of them: %s",
					strings.Join(slices.Concat(slices.Collect(maps.Values(missed))...), ", ")))
			}
			sleep.For(ctx, time.Duration(round)*pause)
			for pair, names := range missed {
				ask(pair, names)
			}
		}
		return errors.Join(problems, ctx.Err())
	})
}

// places returns the names of some of a fleet's accounts, by pair. A lone pair has none.
func (m mailFlags) places(wanted func(name, pair string) bool) (map[string][]string, error) {
	names := map[string][]string{}
	if m.recalled != nil { // no account can move meanwhile
		return names, nil
	}
	return names, m.withStore(func(ctx context.Context, store accounts.Store) error {
		if _, lone := store.(accounts.Side); lone { // whose files a token's holder may not be able to read
			return nil
		}
		return store.Places(ctx, func(name, pair string) {
			if wanted(name, pair) {
				names[pair] = append(names[pair], name)
			}
		})
	})
}
