package move

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/domain"
)

// Gathering returns the moves that bring the accounts of some domains to the pairs that keep those.
func Gathering(ctx context.Context, d *directory.Client, kept directory.Kept) (plan []Planned, err error) {
	if len(kept) == 0 {
		return nil, nil
	}
	err = d.Places(ctx, func(name, pair string) {
		if to := kept.PairOf(name); to != "" && to != pair {
			plan = append(plan, Planned{name, pair, to})
		}
	})
	return plan, err
}

// BeingGathered returns the pair to which an account is moving with its partners, if that keeps the domain of the first of them. Otherwise it returns "".
func BeingGathered(ctx context.Context, d *directory.Client, name string) (string, error) {
	a, err := d.Account(ctx, name)
	if err != nil || a.Move == nil || a.Move.Planned {
		return "", err
	}
	first := cmp.Or(a.Move.With, name)
	kept, err := d.KeptFor(ctx, first)
	if err != nil || a.Move.Cancelled || kept.PairOf(first) != a.Move.To {
		return "", err
	}
	return a.Move.To, nil
}

// Keepers returns where the kept domains are to be. One on a draining pair goes, whole, to the pair with the fewest accounts.
// If drain names a pair, it returns only that one's domains.
func Keepers(ctx context.Context, d *directory.Client, drain string) (directory.Kept, error) {
	kept, err := d.Kept(ctx)
	maps.DeleteFunc(kept, func(_, pair string) bool { return drain != "" && pair != drain })
	if err != nil || len(kept) == 0 {
		return nil, err
	}
	pairs, err := d.Pairs(ctx)
	if err != nil {
		return nil, err
	}
	var takers []string
	for _, p := range pairs {
		if !p.Draining && p.Name != drain {
			takers = append(takers, p.Name)
		}
	}
	if len(takers) == 0 {
		return nil, errNoTakers
	}
	onPair, inDomain := map[string]int{}, map[string]int{}
	err = d.Places(ctx, func(name, pair string) {
		onPair[pair]++
		inDomain[domain.Of(name)]++
	})
	for _, name := range slices.Sorted(maps.Keys(kept)) {
		if !slices.Contains(takers, kept[name]) {
			kept[name] = slices.MinFunc(takers, func(x, y string) int { return onPair[x] - onPair[y] })
			onPair[kept[name]] += inDomain[name]
		}
	}
	return kept, err
}
