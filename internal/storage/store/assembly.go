package store

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/snapshot"
)

// An Assembly makes a backup's metadata out of parts: those of a base, and then those of the changes.
type Assembly struct {
	*Store
	snapshot.Builder
}

// Assemble starts one in an empty folder, for some of the keys.
func Assemble(fsys vfs.FS, dir string, keys meta.Span) (Assembly, error) {
	s, err := openCopy(fsys, dir, meta.FillCopy)
	if err != nil {
		return Assembly{}, err
	}
	b, err := snapshot.Build(s.db, keys, s)
	return Assembly{s, b}, err
}

// AssembleAccount makes one in memory, with only an account's own records. It calls fill for each span that those need.
func AssembleAccount(account string, fill func(Assembly, meta.Span) error) (Assembly, error) {
	home := homeOf(account)
	a, err := Assemble(vfs.NewMem(), "/", spanOf(home))
	if err != nil {
		return a, err
	}
	err = fill(a, spanOf(home))
	prefix, locateErr := a.locate(a.db.Reader, account)
	err = cmp.Or(err, locateErr)
	if err == nil && !bytes.Equal(prefix, home) {
		a.Builder = a.Taking(spanOf(prefix))
		err = fill(a, spanOf(prefix))
	}
	if err != nil {
		_ = a.Close() // it is only in memory
	}
	return a, err
}

// Finish follows the last part, and the bodies. The folder is then a backup, but for the syncing of its folders.
func (a Assembly) Finish(label string) error {
	if err := a.Seal(func() error { return cmp.Or(a.readSelf(), a.checkChain()) }); err != nil {
		return err
	}
	return errors.Join(disk.WriteFile(a.opts.FS, a.labelPath(), label), disk.Mark(a.opts.FS, a.path(backupFile)))
}

// Close may follow a failure.
func (a Assembly) Close() error { return a.Builder.Close() }
