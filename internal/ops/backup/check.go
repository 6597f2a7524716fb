package backup

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/amount"
)

// contents is the mail in a backup.
type contents struct {
	store  *store.Store
	bodies body.Backup
}

func open(dir string) (c contents, err error) {
	if c.store, err = store.OpenBackup(vfs.Default, dir); err != nil {
		return c, err
	}
	if c.bodies, err = body.OpenBackup(vfs.Default, c.store.BodyDir(), c.store.DB()); err != nil {
		return c, errors.Join(err, c.Close())
	}
	return c, nil
}

// Close closes the backup.
func (c contents) Close() error { return c.store.DB().Close() }

// Check reads the backup at a path, or the newest in it. It returns its folder if no file is damaged, and every message has its bytes.
func Check(ctx context.Context, path string) (string, error) {
	dir, err := each(path, func(_ string, content io.Reader) (file, error) { return pass(io.Discard, content) })
	if err != nil {
		return dir, err
	}
	// A file may be a true copy of one that was damaged on the server.
	return dir, checkBodies(ctx, dir, true)
}

// Whole returns an error if a message in a new backup is known to lack its bytes. Unlike Check, it reads no mail.
func (t Taken) Whole(ctx context.Context) error { return checkBodies(ctx, t.Dir, false) }

func checkBodies(ctx context.Context, dir string, readAll bool) error {
	c, err := open(dir)
	if err != nil {
		return err
	}
	defer c.Close()
	messages, accounts := 0, map[string]bool{}
	if err := c.bodies.Missing(ctx, readAll, func(owners [][]byte) {
		for _, u := range store.Users(owners) {
			messages, accounts[auth.NameOf(u.Account)] = messages+1, true
		}
	}); err != nil || messages == 0 {
		return err
	}
	const shown = 20
	names := slices.Sorted(maps.Keys(accounts))
	return fmt.Errorf("%s is incomplete: it lacks %s, of %s. That mail was damaged or missing on the server, or had yet to arrive from its peer. "+
		"The rest can be restored. Keep your older backups, run `twinbox verify`, and take another",
		dir, amount.Count(messages, "message"), amount.Some(names[:min(shown, len(names))], len(names), "account"))
}
