package directory

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Only a lone pair knows whose mail it has, and under which keys. So it tells the directory before all else, and commands
// put those accounts there (place.go). Until they all have a place the pair is joining, and nobody calls a name unknown.
// It claims any that were put elsewhere before it had spoken (claim.go).

const broughtMark = "/brought/"

// broughtPath has the key that a name had when its pair was a lone one.
func broughtPath(pair, name string) string { return witnessKey + pair + broughtMark + name }

// Bring tells the directory of a lone pair's accounts, which are keys by name. Each side's first start in the fleet
// has the pair joining, as the second may have gained accounts while it was still a lone one.
func (c *Client) Bring(ctx context.Context, pair string, side mailbox.Side, accounts map[string]string) error {
	if len(accounts) == 0 {
		return nil
	}
	var ops []etcd.Op
	for name, key := range accounts {
		ops = append(ops, putNew(broughtPath(pair, name), key))
	}
	if err := c.each(ctx, ops); err != nil {
		return err
	}
	_, err := c.txn(ctx, []etcd.Cmp{absent(publicKey + sideName(pair, side))}, []etcd.Op{etcd.OpPut(joiningPath(pair), "")})
	return err
}

// ErrPeerIsLone says that all accounts have a place so far, but that the other side may still be given more.
var ErrPeerIsLone = errors.New("the other side has yet to join the fleet, and may be given accounts, so the fleet defers mail for all unknown names: " +
	"restart it in the fleet (docs/runbook/second-pair.md), or run `twinbox declare-gone` if it is lost")

// Join follows Bring. It returns the accounts that have no place yet, and is to be called with those until there are none, and no error.
// The pair is joining until the awaited side has run in the fleet too.
func (c *Client) Join(ctx context.Context, pair string, accounts map[string]string, hasMail func(key string) bool, awaited ...mailbox.Side) (map[string]string, error) {
	joining, err := c.get(ctx, joiningPath(pair))
	if err != nil || len(joining.Kvs) == 0 {
		return nil, err
	}
	var claims []etcd.Op
	left, err := c.unplaced(ctx, accounts, func(name, key string, p place) {
		misplaced := p.pair != pair || p.key(name) != key
		if misplaced && !p.removed && hasMail(key) {
			claims = append(claims, putNew(claim{pair, p.key(name), joining.Kvs[0].CreateRevision}.path(), ""))
		}
	})
	if err == nil {
		err = c.each(ctx, claims)
	}
	if err != nil || len(left) > 0 {
		return left, err
	}
	return c.endJoin(ctx, pair, joining.Kvs[0].ModRevision, awaited)
}

// endJoin does nothing if the other side has brought accounts that have no place, which it returns, or has just begun to join.
func (c *Client) endJoin(ctx context.Context, pair string, marked int64, awaited []mailbox.Side) (map[string]string, error) {
	brought := map[string]string{}
	_, err := c.scan(ctx, broughtPath(pair, ""), func(name string, key []byte, _ int64) error {
		brought[name] = string(key)
		return nil
	})
	if err != nil {
		return nil, err
	}
	left, err := c.unplaced(ctx, brought, func(string, string, place) {})
	if err != nil || len(left) > 0 {
		return left, err
	}
	for _, side := range awaited {
		if keys, err := c.get(ctx, publicKey+sideName(pair, side)); err != nil || len(keys.Kvs) == 0 {
			return nil, cmp.Or(err, ErrPeerIsLone)
		}
	}
	unchanged := etcd.Compare(etcd.ModRevision(joiningPath(pair)), "=", marked)
	_, err = c.txn(ctx, []etcd.Cmp{unchanged}, []etcd.Op{etcd.OpDelete(joiningPath(pair))})
	return nil, err
}

// unplaced returns those of a lone pair's accounts that have no place. placed hears of the others.
func (c *Client) unplaced(ctx context.Context, accounts map[string]string, placed func(name, key string, p place)) (map[string]string, error) {
	places, err := c.placesOf(ctx, slices.Collect(maps.Keys(accounts)))
	if err != nil || len(places) == 0 {
		return accounts, err
	}
	left := map[string]string{}
	for name, key := range accounts {
		p, found := places[name]
		if !found { // a command may have renamed it after this side had stopped
			renamed, written, err := c.placeOfKey(ctx, key)
			if err != nil {
				return nil, err
			}
			p, found = renamed, written != 0
		}
		if found {
			placed(name, key, p)
		} else {
			left[name] = key
		}
	}
	return left, nil
}

// placesOf leaves out the names that have no place.
func (c *Client) placesOf(ctx context.Context, names []string) (map[string]place, error) {
	places := map[string]place{}
	for some := range slices.Chunk(names, maxOps) {
		var looks []etcd.Op
		for _, name := range some {
			looks = append(looks, etcd.OpGet(placeKey+name))
		}
		r, err := c.txn(ctx, nil, looks)
		if err != nil {
			return nil, err
		}
		for i, name := range some {
			for _, kv := range r.Responses[i].GetResponseRange().Kvs {
				places[name] = readPlace(string(kv.Value))
			}
		}
	}
	return places, nil
}

// placeOfKey finds an account under whatever name it has now. The place's revision is 0 if it has none.
func (c *Client) placeOfKey(ctx context.Context, key string) (place, int64, error) {
	name, err := c.nameNow(ctx, key)
	if err != nil && !errors.Is(err, rpctypes.ErrPermissionDenied) { // the roles of an earlier release don't allow it
		return place{}, 0, err
	}
	p, revision, err := c.placeOf(ctx, name)
	if p.assignedKey = p.key(name); p.assignedKey != key {
		return place{}, 0, err
	}
	return p, revision, err
}
