package move

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/fleet/directory"
)

var errNoTakers = errors.New("no pair takes accounts; add one with `twinbox pair add`")

// Planned is one move of a plan.
type Planned struct{ Account, From, To string }

// Plan returns the fewest moves that empty the draining pairs, and leave the others with
// equally many accounts. If drain names a pair, it only empties that one. It leaves the pinned accounts where they are,
// and takes none away from the pair that keeps its domain.
func Plan(ctx context.Context, d *directory.Client, drain string, pinned map[string]bool) ([]Planned, error) {
	pairs, err := d.Pairs(ctx)
	if err != nil {
		return nil, err
	}
	if i := slices.IndexFunc(pairs, func(p directory.Pair) bool { return p.Name == drain }); i >= 0 {
		pairs[i].Draining = true // in a dry run it isn't yet
	} else if drain != "" {
		return nil, fmt.Errorf("%s: %w", drain, directory.ErrNoPair)
	}
	counts, err := d.Counts(ctx, pairs)
	if err != nil {
		return nil, err
	}
	kept, err := d.Kept(ctx)
	if err != nil {
		return nil, err
	}
	steps, err := balance(pairs, counts, drain, func(pair string) (names []string, _ error) {
		err := d.Accounts(ctx, pair, func(a directory.Account) error {
			if a.Move == nil && !pinned[a.Name] && kept.PairOf(a.Name) != pair {
				names = append(names, a.Name)
			}
			return nil
		})
		return names, err
	})
	for i, p := range steps {
		steps[i].To = cmp.Or(kept.PairOf(p.Account), p.To)
	}
	return steps, err
}

// balance takes from the fullest pair and gives to the emptiest, one account
// at a time, so that moves which run side by side are spread over the fleet.
// movable returns the accounts that a pair can give.
func balance(pairs []directory.Pair, counts []int, drain string, movable func(pair string) ([]string, error)) (steps []Planned, err error) {
	var givers, takers []int
	for i, p := range pairs {
		if !p.Draining {
			takers = append(takers, i)
		}
		if drain == "" || p.Name == drain {
			givers = append(givers, i)
		}
	}
	if len(takers) == 0 {
		return nil, errNoTakers
	}
	counts = slices.Clone(counts)
	mustGive := func(i int) int {
		if pairs[i].Draining {
			return min(counts[i], 1)
		}
		return 0
	}
	left := map[int][]string{}
	for len(givers) > 0 {
		from := slices.MaxFunc(givers, func(x, y int) int { return cmp.Or(mustGive(x)-mustGive(y), counts[x]-counts[y]) })
		to := slices.MinFunc(takers, func(x, y int) int { return counts[x] - counts[y] })
		if mustGive(from) == 0 && counts[from] <= counts[to]+1 {
			break
		}
		names, listed := left[from]
		if !listed {
			if names, err = movable(pairs[from].Name); err != nil {
				return nil, err
			}
		}
		if len(names) == 0 {
			givers = slices.DeleteFunc(givers, func(i int) bool { return i == from })
			continue
		}
		left[from] = names[1:]
		counts[from]--
		counts[to]++
		steps = append(steps, Planned{names[0], pairs[from].Name, pairs[to].Name})
	}
	return steps, nil
}
