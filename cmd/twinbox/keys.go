package main

import (
	"context"

	"twinbox.dev/twinbox/internal/fleet/transfer"
	"twinbox.dev/twinbox/internal/ops/accounts"
)

// keyOf returns the key under which the servers have the mail of a name.
func (f mailFlags) keyOf(name string) (string, error) {
	if f.recalled != nil {
		return f.recalled.Key, nil
	}
	keys, err := f.keysOf([]string{name})
	if err != nil {
		return "", err
	}
	return keys[0], nil
}

// withOwner is withServers for a command on one name, whose key that is. A server that knows the name as another's refuses.
func (f mailFlags) withOwner(name, key string, work func(context.Context, finder) error) error {
	return f.withServers(func(ctx context.Context, find finder) error { return work(transfer.ForOwner(ctx, name, key), find) })
}

// keysOf is keyOf for many names. Of a name that nobody has, it returns the last owner's key, or else the first
// key, which the servers will refuse.
func (f mailFlags) keysOf(names []string) (keys []string, err error) {
	err = f.withStore(func(ctx context.Context, store accounts.Store) (err error) {
		keys, err = store.LastKeys(ctx, names)
		return err
	})
	return keys, err
}
