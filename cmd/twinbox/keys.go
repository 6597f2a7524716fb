package main

import (
	"cmp"
	"context"
	"errors"

	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/frontend/auth"
)

// keyOf returns the key under which the servers have the mail of a name.
func (f configFlag) keyOf(name string) (string, error) {
	keys, err := f.keysOf([]string{name})
	return keys[0], err
}

// keysOf is keyOf for many names. One that is unknown gets its first key, and is left to the servers to refuse.
func (f configFlag) keysOf(names []string) ([]string, error) {
	keys := make([]string, len(names))
	return keys, accountFlags{directoryFlags: directoryFlags{configFlag: f}}.edit(func(path string) error {
		records, err := auth.List(path)
		assigned := map[string]string{}
		for _, r := range records {
			assigned[r.Name] = r.AssignedKey
		}
		for i, name := range names {
			keys[i] = cmp.Or(assigned[auth.Canonical(name)], auth.Canonical(name))
		}
		return err
	}, func(ctx context.Context, d *directory.Client) error {
		for i, name := range names {
			a, err := d.Account(ctx, name)
			if err != nil && !errors.Is(err, auth.ErrUnknown) {
				return err
			}
			keys[i] = cmp.Or(a.AssignedKey, auth.Canonical(name))
		}
		return nil
	})
}
