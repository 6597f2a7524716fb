package offsite

import (
	"cmp"
	"context"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Two sides' points are compared by the changes that each account has heard. Neither their times nor the state
// of the link will do: a side may be linked and lag. See journal/choosing-a-point.md.

// filler gives an assembly some of the moment's keys.
func (m *moment) filler(ctx context.Context) func(store.Assembly, meta.Span) error {
	return func(a store.Assembly, keys meta.Span) error {
		if err := m.eachBasePart(ctx, keys, a.AddBase); err != nil {
			return err
		}
		return m.addChanges(ctx, a)
	}
}

// hasHeardAll reports whether one side's records of an account reflect every change that the other's do.
// That says nothing of the bodies, or of the account files.
func hasHeardAll(later, earlier store.Assembly, key string) (bool, error) {
	ours, theirs := ledger.Open(later.Account(key), 0), ledger.Open(earlier.Account(key), 0)
	lacksSome := ours.Omissions > 0 || slices.ContainsFunc(theirs.AllHeard(), func(p ledger.Position) bool { return !ours.HasHeard(p) })
	return !lacksSome, cmp.Or(later.Err(), earlier.Err())
}
