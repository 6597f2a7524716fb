package directory

import (
	"context"
	"errors"
	"maps"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
)

// Only a lone pair knows whose mail it has, and under which keys. So it tells the directory before all else, and commands
// put those accounts there (place.go). Until they all have a place the pair is joining, and nobody calls a name unknown.
// It claims any that were put elsewhere before it had spoken (claim.go).

const broughtMark = "/brought/"

// broughtPath has the key that a name had when its pair was a lone one.
func broughtPath(pair, name string) string { return witnessKey + pair + broughtMark + name }

// Bring tells the directory of a lone pair's accounts, which are keys by name.
func (c *Client) Bring(ctx context.Context, pair string, accounts map[string]string) error {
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
	_, err := c.txn(ctx, []etcd.Cmp{absent(publicKey + pair + "/").WithPrefix()}, []etcd.Op{etcd.OpPut(joiningPath(pair), "")})
	return err
}

// Join follows Bring. It returns the accounts that have no place yet, and is to be called with those until there are none.
func (c *Client) Join(ctx context.Context, pair string, accounts map[string]string, hasMail func(key string) bool) (left map[string]string, _ error) {
	joining, err := c.get(ctx, joiningPath(pair))
	if err != nil || len(joining.Kvs) == 0 {
		return nil, err
	}
	places, err := c.placesOf(ctx, slices.Collect(maps.Keys(accounts)))
	if err != nil || len(places) == 0 {
		return accounts, err
	}
	left = map[string]string{}
	var ops []etcd.Op
	for name, key := range accounts {
		p, placed := places[name]
		if !placed { // a command may have renamed it after this side had stopped
			p, placed, err = c.placeOfKey(ctx, key)
			if err != nil {
				return nil, err
			}
		}
		misplaced := p.pair != pair || p.key(name) != key
		if !placed {
			left[name] = key
		} else if misplaced && !p.removed && hasMail(key) {
			ops = append(ops, putNew(claim{pair, p.key(name), joining.Kvs[0].CreateRevision}.path(), ""))
		}
	}
	if len(left) == 0 {
		ops = append(ops, etcd.OpDelete(joiningPath(pair)))
	}
	return left, c.each(ctx, ops)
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

// placeOfKey finds an account under whatever name it has now.
func (c *Client) placeOfKey(ctx context.Context, key string) (_ place, found bool, _ error) {
	name, err := c.nameNow(ctx, key)
	if err != nil && !errors.Is(err, rpctypes.ErrPermissionDenied) { // the roles of an earlier release don't allow it
		return place{}, false, err
	}
	p, revision, err := c.placeOf(ctx, name)
	p.assignedKey = p.key(name)
	return p, revision != 0 && p.assignedKey == key, err
}

// mayLackNames reports whether a pair is joining, or this process can't tell.
func (c *Client) mayLackNames() bool {
	k := c.keyring.Load()
	if k == nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), askPatience)
	defer cancel()
	b, err := k.bulletin(ctx)
	return err != nil || len(b.joining) > 0
}
