package main

import (
	"context"
	"errors"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/transfer"
)

// keyOf returns the key under which the servers have the mail of a name.
func (f mailFlags) keyOf(name string) (string, error) {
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
// key, which the servers will refuse. It asks a server, as whoever has a token may not be able to read the accounts.
func (f mailFlags) keysOf(names []string) (keys []string, err error) {
	err = f.accounts().with(func(s side) error {
		local, err := f.local()
		if err != nil {
			return err
		}
		own := transfer.Client(local.Client)
		if keys, err = own.Keys(context.Background(), names); err == nil {
			return nil
		}
		peer := transfer.Client{Address: s.config.AdminAddresses()[s.config.Side().Peer()], Via: own.Via}
		var peerErr error
		if keys, peerErr = peer.Keys(context.Background(), names); peerErr == nil {
			return nil
		}
		return errors.Join(err, peerErr)
	}, func(ctx context.Context, d *directory.Client) error {
		for _, name := range names {
			key, err := d.LastKey(ctx, name)
			if err != nil {
				return err
			}
			keys = append(keys, key)
		}
		return nil
	})
	return keys, err
}
