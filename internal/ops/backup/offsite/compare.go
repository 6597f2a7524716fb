package offsite

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Two sides' points are compared by the changes that each account has heard. Neither their times nor the state
// of the link will do: a side may be linked and lag. See journal/choosing-a-point.md.

// filler gives an assembly some of the moment's keys.
func (m *moment) filler(ctx context.Context) func(store.Assembly, store.Spans) error {
	return func(a store.Assembly, keys store.Spans) error {
		if err := m.eachBasePart(ctx, keys, a.AddBase); err != nil {
			return err
		}
		return m.addChanges(ctx, a)
	}
}

// hasHeardAll reports whether one side's records of some accounts reflect every change that the other's do.
func hasHeardAll(later, earlier store.Assembly, accounts []string) (bool, error) {
	lacksSome := slices.ContainsFunc(accounts, func(key string) bool {
		ours, theirs := ledger.Open(later.Account(key), 0), ledger.Open(earlier.Account(key), 0)
		return ours.Omissions > 0 || slices.ContainsFunc(theirs.AllHeard(), func(p ledger.Position) bool { return !ours.HasHeard(p) })
	})
	return !lacksSome, cmp.Or(later.Err(), earlier.Err())
}

// outdates reports whether the other side's earlier moment could add nothing to this one but mail that has been deleted since.
func (m *moment) outdates(ctx context.Context, earlier *moment) (bool, error) {
	accounts, err := m.lacksMailOf(ctx, earlier)
	if err != nil || len(accounts) == 0 {
		return false, err
	}
	dirty, err := store.AssembleDirty(earlier.filler(ctx))
	if err != nil {
		return false, err
	}
	const atOnce = 64 // whose records are in memory
	for some := range slices.Chunk(slices.Compact(slices.Sorted(slices.Values(append(accounts, dirty...)))), atOnce) {
		heard, err := m.hasHeard(ctx, earlier, some)
		if !heard || err != nil {
			return false, err
		}
	}
	return true, nil
}

func (m *moment) hasHeard(ctx context.Context, earlier *moment, accounts []string) (bool, error) {
	ours, err := store.AssembleAccounts(accounts, m.filler(ctx))
	if err != nil {
		return false, err
	}
	defer ours.Close()
	theirs, err := store.AssembleAccounts(accounts, earlier.filler(ctx))
	if err != nil {
		return false, err
	}
	defer theirs.Close()
	return hasHeardAll(ours, theirs, accounts)
}

// lacksMailOf returns the accounts that have a message at another moment, and not at this one.
func (m *moment) lacksMailOf(ctx context.Context, other *moment) ([]string, error) {
	seed := maphash.MakeSeed()
	var ours []uint64
	if err := m.eachUse(ctx, ignorePart, func(u store.Use) { ours = append(ours, maphash.Bytes(seed, u.Owner)) }); err != nil {
		return nil, err
	}
	slices.Sort(ours)
	accounts := map[string]bool{}
	err := other.eachUse(ctx, ignorePart, func(u store.Use) {
		_, has := slices.BinarySearch(ours, maphash.Bytes(seed, u.Owner))
		if !has && u.Owner != nil {
			accounts[store.Users([][]byte{u.Owner})[0].Account] = true
		}
	})
	return slices.Collect(maps.Keys(accounts)), err
}
