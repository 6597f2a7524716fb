package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// An Assembly makes a backup's metadata out of parts: those of a base, and then those of the changes.
type Assembly struct {
	*Store
	keys Span
}

// Assemble starts one in an empty folder, for some of the keys.
func Assemble(fsys vfs.FS, dir string, keys Span) (Assembly, error) {
	s, err := openCopy(fsys, dir, func(s *Store, o *pebble.Options) {
		o.ReadOnly, o.DisableAutomaticCompactions = false, false
		o.EventListener.BackgroundError = s.Fail // on a full disk, Pebble would try again for ever
	})
	return Assembly{s, keys}, err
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
	var t table
	err := p.each(func(w write) {
		if a.keys.has(w.key) {
			t.points = append(t.points, w)
		}
	})
	if err != nil || len(t.points) == 0 {
		return err
	}
	paths, err := a.writeTables([]*table{&t})
	if err != nil {
		return err
	}
	return a.db.Ingest(context.Background(), paths)
}

// AddChanges takes the others, in order.
func (a Assembly) AddChanges(p Part) error {
	batch := a.db.NewBatch() // it has no index, so no write to it can fail
	err := p.each(func(w write) {
		switch {
		case !a.keys.has(w.key):
		case w.kind == pebble.InternalKeyKindRangeDelete:
			_ = batch.DeleteRange(w.key, w.value, nil)
		case w.kind == pebble.InternalKeyKindSet:
			_ = batch.Set(w.key, w.value, nil)
		default:
			_ = batch.Delete(w.key, nil)
		}
	})
	if err != nil {
		return err
	}
	return a.unlessFailed(func() error { return errors.Join(batch.Commit(pebble.NoSync), batch.Close()) })
}

// Finish follows the last part, and the bodies. The folder is then a backup, but for the syncing of its folders.
func (a Assembly) Finish(label string) error {
	if err := cmp.Or(a.readSelf(), a.checkChain()); err != nil {
		return fmt.Errorf("the metadata is not whole: %w", err)
	}
	return errors.Join(a.unlessFailed(a.db.Flush), disk.WriteFile(a.opts.FS, a.labelPath(), label), a.mark(backupFile))
}
