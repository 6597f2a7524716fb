package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// An Assembly makes a backup's metadata out of parts: those of a base, and then those of the changes.
type Assembly struct {
	*Store
	keys meta.Span
}

// unfinishedKey is one too many for the chain of syncs. The manifest's first record sets it, and its last deletes it, with
// no log to repeat that. So a manifest that has lost its end, and perhaps tables that are recorded nowhere else, shows as damaged.
var unfinishedKey = []byte{meta.ChainKey, 0}

// Assemble starts one in an empty folder, for some of the keys.
func Assemble(fsys vfs.FS, dir string, keys meta.Span) (Assembly, error) {
	s, err := openCopy(fsys, dir, meta.FillCopy)
	a := Assembly{s, keys}
	if err != nil {
		return a, err
	}
	return a, a.unlessFailed(func() error { return errors.Join(a.db.Set(unfinishedKey, nil), a.db.Flush()) })
}

// AssembleAccount makes one in memory, with only an account's own records. It calls fill for each span that those need.
func AssembleAccount(account string, fill func(Assembly, meta.Span) error) (Assembly, error) {
	home := homeOf(account)
	a, err := Assemble(vfs.NewMem(), "/", spanOf(home))
	if err != nil {
		return a, err
	}
	err = fill(a, a.keys)
	prefix, locateErr := a.locate(a.db.Reader, account)
	err = cmp.Or(err, locateErr)
	if err == nil && !bytes.Equal(prefix, home) {
		a.keys = spanOf(prefix)
		err = fill(a, a.keys)
	}
	if err != nil {
		_ = a.Close() // it is only in memory
	}
	return a, err
}

// unlessFailed doesn't wait for work that may be stuck in Pebble.
func (a Assembly) unlessFailed(work func() error) error {
	if err := a.Err(); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-a.stopped:
		return a.Err()
	}
}

// Close may follow a failure.
func (a Assembly) Close() error { return a.unlessFailed(a.db.Close) }

// AddBase takes the parts of the base in any order, and several at once.
func (a Assembly) AddBase(p Part) error {
	batch, err := p.Unpack()
	if err != nil {
		return err
	}
	return a.AddUnpacked(batch)
}

// AddUnpacked is AddBase for one that has been.
func (a Assembly) AddUnpacked(batch Unpacked) error {
	wanted := false
	err := meta.EachWrite(batch, func(w meta.Write) { wanted = wanted || a.keys.Has(w.Key) })
	if err != nil || !wanted {
		return err
	}
	return a.AddTables(func(yield func(key, value []byte) bool) {
		more := true
		_ = meta.EachWrite(batch, func(w meta.Write) { // it has just been read through
			if more && a.keys.Has(w.Key) {
				more = yield(w.Key, w.Value)
			}
		})
	})
}

// AddTables takes keys that it has never had.
func (a Assembly) AddTables(sorted ...body.Table) error {
	var tables []meta.Table
	for _, keys := range sorted {
		tables = append(tables, func(w *meta.TableWriter) error {
			for key, value := range keys {
				if err := w.Set(key, value); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return a.unlessFailed(func() error { return a.db.Ingest(tables, a.Err) })
}

// AddChanges takes the others, in order.
func (a Assembly) AddChanges(p Part) error {
	batch := a.db.NewBatch() // it has no index, so no write to it can fail
	err := p.each(func(w meta.Write) {
		if a.keys.Has(w.Key) {
			batch.Add(w)
		}
	})
	if err != nil {
		return err
	}
	return a.unlessFailed(func() error { return errors.Join(a.db.Apply(batch), batch.Close()) })
}

// Finish follows the last part, and the bodies. The folder is then a backup, but for the syncing of its folders.
func (a Assembly) Finish(label string) error {
	if err := a.unlessFailed(func() error { return a.db.Delete(unfinishedKey) }); err != nil {
		return err
	}
	if err := cmp.Or(a.readSelf(), a.checkChain()); err != nil {
		return fmt.Errorf("the metadata is not whole: %w", err)
	}
	return errors.Join(a.unlessFailed(a.db.Flush), disk.WriteFile(a.opts.FS, a.labelPath(), label), a.mark(backupFile))
}
