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

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/node"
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
	if c.bodies, err = body.OpenBackup(fs, c.store.BodyDir(), c.store.DB()); err != nil {
		return c, errors.Join(err, c.Close())
	}
	return c, nil
}

func contentsOf(files []node.File) (contents, error) {
	v, err := newView(files)
	if err != nil {
		return contents{}, err
	}
	return openContents(v, viewRoot)
}

func (b *Backup) contents() (contents, error) {
	if !b.encrypted() {
		return openContents(vfs.Default, b.Dir)
	} else if b.Locked() {
		return contents{}, b.errLocked()
	}
	var files []node.File
	for name, f := range b.Files {
		files = append(files, node.File{Name: name, Size: f.Size, Open: func() (vfs.File, error) { return b.open(name) }})
	}
	return contentsOf(files)
}

// Close closes the backup.
func (c contents) Close() error { return c.store.DB().Close() }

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
	lacking, err := c.lack(ctx, func(string) bool { return true })
	return cmp.Or(err, b.whole(b.Dir), lacking.of(b.Dir))
}

func discard(_ string, content io.Reader) (file, error) { return pass(io.Discard, content) }

// whole returns an error for the backup of a server that was itself not whole.
func (m manifest) whole(dir string) error {
	if !m.Unfilled {
		return nil
	}
	return fmt.Errorf("%s is incomplete, and doesn't count as the newest: the server's data folder was empty, old or still being rebuilt, or it had never met its peer. "+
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

// each visits the files as the server had them. visit describes what it has read.
func (b *Backup) each(visit func(name string, content io.Reader) (file, error)) error {
	if b.Locked() {
		return b.errLocked()
	}
	for name, want := range b.Files {
		content, err := b.open(name)
		if err != nil {
			return err
		}
		stored, _ := b.stored(name)
		got, err := visit(name, content)
		if content.Close(); err != nil {
			return fmt.Errorf("%s: %w", filepath.Join(b.Dir, stored), err)
		} else if got != want {
			return fmt.Errorf("%s is damaged; other backups may share it, but the next one won't", filepath.Join(b.Dir, stored))
		}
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

	bodies []mailbox.ContentID
	files  map[string]bool // in which they should be
}

// lackOf reads the bodies in the files that were sent. An earlier backup has read the others.
func lackOf(ctx context.Context, files []node.File, sent map[string]bool) (lack, error) {
	c, err := contentsOf(files)
	if err != nil {
		return lack{}, err
	}
	defer c.Close()
	return c.lack(ctx, func(file string) bool { return sent[file] })
}

func (c contents) lack(ctx context.Context, toRead func(file string) bool) (lack, error) {
	var bodies []mailbox.ContentID
	messages, accounts, files := 0, map[string]bool{}, map[string]bool{}
	err := c.bodies.Missing(ctx, toRead, func(id mailbox.ContentID, owners [][]byte) {
		bodies, files[c.bodies.FileOf(id)] = append(bodies, id), true
		for _, u := range store.Users(owners) {
			messages, accounts[auth.NameOf(u.Account)] = messages+1, true
		}
	})
	const shown = 20
	names := slices.Sorted(maps.Keys(accounts))
	return lack{Messages: messages, Accounts: len(names), Names: names[:min(shown, len(names))], bodies: bodies, files: files}, err
}

func (l lack) of(dir string) error {
	if l.Unknown != "" {
		return fmt.Errorf("%s may be incomplete, as the server couldn't tell: %s. Keep your older backups, and run `twinbox backup --check`", dir, l.Unknown)
	} else if l.Messages == 0 {
		return nil
	}
	return fmt.Errorf("%s is incomplete: it lacks %s, of %s. That mail was damaged or missing on the server, or had yet to arrive from its peer. "+
		"The rest can be restored. Keep your older backups, run `twinbox verify`, and take another",
		dir, amount.Count(l.Messages, "message"), amount.Some(l.Names, l.Accounts, "account"))
}
