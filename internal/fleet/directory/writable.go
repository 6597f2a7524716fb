package directory

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// RefusedWrites returns etcd's reason if it would refuse a side's write, as it does all under an alarm, while it answers reads.
// It returns nil if etcd is only away. Nothing is written: etcd weighs both branches of a transaction before it chooses one.
// Unlike a request for etcd's alarms, that needs no right which the side lacks.
func (c *Client) RefusedWrites(ctx context.Context, pair string, side mailbox.Side) error {
	key := testimonyKey(pair, side)
	_, err := c.txn(ctx, []etcd.Cmp{absent(key), present(key)}, []etcd.Op{etcd.OpPut(key, "")})
	for _, refusal := range []error{rpctypes.ErrNoSpace, rpctypes.ErrCorrupt, rpctypes.ErrPermissionDenied} {
		if errors.Is(err, refusal) {
			return refusal
		}
	}
	return nil
}

// WriteCheckEvery is how often a server may call RefusedWrites, so that a whole fleet asks ten times a second at most.
func (k *Keyring) WriteCheckEvery() time.Duration {
	k.pairs.mu.RLock()
	defer k.pairs.mu.RUnlock()
	return max(5*time.Second, time.Duration(len(k.pairs.entries))*time.Second/5)
}

// Pair returns a pair's record from the copy.
func (k *Keyring) Pair(name string) (Pair, bool) {
	value, found := k.pairs.get(name)
	p, err := decodePair(name, []byte(value))
	return k.seated(p), found && err == nil
}
