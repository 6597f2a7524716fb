package directory

import (
	"context"
	"slices"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// A restored directory knows nothing of a move that began after its snapshot, so no LeftOn leads to that move's copy.
// The pair that has such a copy says so, and the commands that remove and erase an account look for that.

func strayPath(pair, key string) string { return witnessKey + pair + "/stray/" + key }

// NoteStray says that the pair has a copy of an account in which it has no part. It reports whether that account has been removed.
func (s *Portion) NoteStray(ctx context.Context, key string) (removed bool, _ error) {
	if !s.copy.isFollowing() {
		return false, errAway
	}
	c := s.copy.client
	noted, err := c.get(ctx, strayPath(s.pair, key))
	if err == nil && len(noted.Kvs) == 0 {
		_, err = c.txn(ctx, []etcd.Cmp{present(pairKey + s.pair)}, []etcd.Op{etcd.OpPut(strayPath(s.pair, key), "")})
	}
	if err != nil {
		return false, err
	}
	p, _, err := c.placeOfKey(ctx, key)
	return p.removed, err
}

// addStrays makes leftovers of the stray copies of an account that was removed from its owner.
func (c *Client) addStrays(ctx context.Context, owner string, account auth.Removed) error {
	pairs, err := c.names(ctx, pairKey)
	if err != nil {
		return err
	}
	var holders []string
	for some := range slices.Chunk(without(pairs, owner), maxOps) {
		var looks []etcd.Op
		for _, pair := range some {
			looks = append(looks, etcd.OpGet(strayPath(pair, account.Key)))
		}
		r, err := c.txn(ctx, nil, looks)
		if err != nil {
			return err
		}
		for i, pair := range some {
			if len(r.Responses[i].GetResponseRange().Kvs) > 0 {
				holders = append(holders, pair)
			}
		}
	}
	if len(holders) == 0 {
		return nil
	}
	// First, so that a restore of the account finds every leftover.
	if err := c.amend(ctx, owner, account, func(r *removal) { r.LeftOn = append(without(r.LeftOn, holders...), holders...) }); err != nil {
		return err
	}
	leftover := encode(removal{Removed: auth.Removed{Name: account.Name, Key: account.Key, At: account.At}, Leftover: true, Owner: owner})
	var ops []etcd.Op
	for _, pair := range holders {
		path := removalsOf(pair) + account.Key
		ops = append(ops, etcd.OpTxn([]etcd.Cmp{present(removalsOf(owner) + account.Key), absent(path)}, []etcd.Op{etcd.OpPut(path, leftover)}, nil))
	}
	return c.each(ctx, ops)
}
