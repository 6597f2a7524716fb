package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/support/amount"
)

// contents is the mail in a backup.
type contents struct {
	store  *store.Store
	bodies body.Backup
}

func openContents(fs vfs.FS, dir string) (c contents, err error) {
	if c.store, err = store.OpenBackup(fs, dir); err != nil {
		return c, err
	}
	if c.bodies, err = body.OpenBackup(fs, c.store.BodyDir(), c.store.BodyIndex()); err != nil {
		return c, errors.Join(err, c.Close())
	}
	return c, nil
}

func (b *Backup) contents() (contents, error) {
	if !b.encrypted() {
		return openContents(vfs.Default, b.Dir)
	} else if b.Locked() {
		return contents{}, b.errLocked()
	}
	v, err := newView(b)
	if err != nil {
		return contents{}, err
	}
	return openContents(v, viewRoot)
}

// Close closes the backup.
func (c contents) Close() error { return c.store.Close() }

// Check returns nil if no file is damaged and, unless the backup is locked, every message has its bytes.
func (b *Backup) Check(ctx context.Context) error {
	if b.Locked() {
		return cmp.Or(b.asStored().each(discard), b.whole(b.Dir))
	}
	if err := b.each(discard); err != nil {
		return err
	}
	// A file may be a true copy of one that was damaged on the server.
	c, err := b.contents()
	if err != nil {
		return err
	}
	defer c.Close()
	var lacking []store.User
	err = c.bodies.Missing(ctx, func(_ mailbox.ContentID, owners [][]byte) { lacking = append(lacking, store.Users(owners)...) })
	return cmp.Or(err, b.whole(b.Dir), lackOf(lacking).of(b.Dir))
}

func discard(_ string, content io.Reader) (file, error) { return pass(io.Discard, content) }

// whole returns an error for the backup of a server that was itself not whole.
func (m manifest) whole(dir string) error {
	if !m.Unfilled {
		return nil
	}
	return fmt.Errorf("%s is incomplete, and doesn't count as the newest: the server's data folder was empty, old or still being rebuilt, or the machine was out of service or had never met its peer. "+
		"Keep your older backups, and back up its peer, or take another when status says OK", dir)
}

// asStored takes the age files of an encrypted backup for plain ones.
func (b *Backup) asStored() *Backup {
	outer := &Backup{Dir: b.Dir, manifest: manifest{Files: map[string]file{}}}
	for name := range b.Files {
		stored, f := b.stored(name)
		outer.Files[stored] = f
	}
	return outer
}

// each visits the files as the server had them, several at once. visit describes what it has read.
func (b *Backup) each(visit func(name string, content io.Reader) (file, error)) error {
	if b.Locked() {
		return b.errLocked()
	}
	visits, failed := errgroup.WithContext(context.Background())
	visits.SetLimit(filesAtOnce)
	for name := range b.Files {
		if failed.Err() == nil {
			visits.Go(func() error { return b.read(name, visit) })
		}
	}
	return visits.Wait()
}

func (b *Backup) read(name string, visit func(name string, content io.Reader) (file, error)) (err error) {
	stored, _ := b.stored(name)
	path := filepath.Join(b.Dir, stored)
	defer func() {
		if err != nil && b.rotten(name) {
			err = fmt.Errorf("%w; other backups may share it, %s", err, b.noteDamage())
		}
	}()
	content, err := b.open(name)
	if err != nil {
		return err
	}
	defer content.Close()
	got, err := visit(name, content)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	} else if !got.sameBytes(b.Files[name]) {
		return fmt.Errorf("%s is damaged", path)
	}
	return nil
}

// Whole returns an error if a new backup is known to lack mail. Unlike Check, that took reading only the new files' mail.
func (t Taken) Whole() error { return cmp.Or(t.manifest.whole(t.Dir), t.lack.of(t.Dir)) }

// lack is the mail that a backup names, and doesn't hold.
type lack struct {
	Messages, Accounts int
	Names              []string // of the first few accounts
	Unknown            string   // why there is no telling
}

func lackOf(messages []store.User) lack {
	accounts := map[string]bool{}
	for _, m := range messages {
		accounts[auth.NameOf(m.Account)] = true
	}
	const shown = 20
	names := slices.Sorted(maps.Keys(accounts))
	return lack{Messages: len(messages), Accounts: len(names), Names: names[:min(shown, len(names))]}
}

func (l lack) of(dir string) error {
	if l.Unknown != "" {
		return fmt.Errorf("%s may be incomplete, as the server couldn't tell: %s. Keep your older backups, and run `twinbox backup --check`", dir, l.Unknown)
	} else if l.Messages == 0 {
		return nil
	}
	return fmt.Errorf("%s is incomplete: it lacks %v. That mail was damaged or missing on the server, or had yet to arrive from its peer. "+
		"The rest can be restored. Keep your older backups, run `twinbox verify`, and take another",
		dir, l)
}

func (l lack) String() string {
	return amount.Count(l.Messages, "message") + ", of " + amount.Some(l.Names, l.Accounts, "account")
}

// DescribeLack says how many some messages are, and whose.
func DescribeLack(messages []store.User) string { return lackOf(messages).String() }
