package accounts

import (
	"context"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/support/domain"
)

// List visits a pattern's accounts or, if that is "", all. A pair narrows a fleet's. It holds none of those, as there may be millions.
func (c Commands) List(ctx context.Context, pattern, pair string, visit func(Account) error) error {
	name, of, err := splitPattern(pattern)
	if err != nil {
		return err
	}
	return c.Store.Accounts(ctx, name, pair, func(a Account) error {
		if of != "" && domain.Of(a.Name) != of {
			return nil
		}
		return visit(a)
	})
}

// ListRemoved is List for the removed accounts.
func (c Commands) ListRemoved(ctx context.Context, pattern, pair string) ([]auth.Removed, error) {
	name, of, err := splitPattern(pattern)
	if err != nil {
		return nil, err
	}
	all, err := c.Store.Removed(ctx, name, pair)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(all, func(r auth.Removed) bool { return of != "" && domain.Of(r.Name) != of }), nil
}
