package directory

import (
	"context"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// An account that a pair has removed as a lone one may still have mail when the pair joins, as under a legal hold. The pair
// records that removal itself, so that it is listed and erased as others are. Commands find it by the pair's note on the departure.

// BringRemoval comes after the import of the pair's accounts. It passes over a key that the fleet has: that
// account was restored while this side was away, or is somebody else's. keep_removed begins again.
func (c *Client) BringRemoval(ctx context.Context, pair string, account auth.Removed) error {
	if _, written, err := c.placeOfKey(ctx, account.Key); err != nil || written != 0 {
		return err
	}
	account.Next, account.Seen = nextAfter(account), 0
	r := removal{Removed: account, Lone: true, pair: pair}
	return c.each(ctx, []etcd.Op{putNew(r.path(), encode(r))})
}

// loneRemovals returns those of a name.
func (c *Client) loneRemovals(ctx context.Context, name string) (all []removal, _ error) {
	left, err := c.departures(ctx, name)
	if err != nil || len(left) == 0 {
		return nil, err
	}
	pairs, err := c.names(ctx, pairKey)
	for key, d := range left {
		for _, pair := range pairs {
			if d.Pair != "" && d.Pair != pair {
				continue
			}
			r, found, err := c.removal(ctx, pair, key)
			if err != nil {
				return nil, err
			}
			if found && r.Lone {
				all = append(all, r)
			}
		}
	}
	return all, err
}

// pairOfLoneRemoval returns "" if the key has none.
func (c *Client) pairOfLoneRemoval(ctx context.Context, key string) (string, error) {
	all, err := c.loneRemovals(ctx, auth.NameOf(key))
	if i := slices.IndexFunc(all, func(r removal) bool { return r.Key == key }); i >= 0 {
		return all[i].pair, err
	}
	return "", err
}
