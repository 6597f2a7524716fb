package snapshot

import (
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// A Builder fills an empty database with some of the keys of parts: those of a base, and then those of the changes.
type Builder struct {
	db    *meta.DB
	keys  meta.Span
	owner Owner
}

// Owner is whoever hears of the database's failures.
type Owner interface {
	// Stopped is closed after one, and Err then returns it.
	Stopped() <-chan struct{}
	Err() error
}

// unfinishedKey is one too many for the chain of syncs. The manifest's first record sets it, and its last deletes it, with
// no log to repeat that. So a manifest that has lost its end, and perhaps tables that are recorded nowhere else, shows as damaged.
var unfinishedKey = []byte{meta.ChainKey, 0}

// Build returns one that is good for Close, even after an error.
func Build(db *meta.DB, keys meta.Span, owner Owner) (Builder, error) {
	b := Builder{db, keys, owner}
	return b, b.unlessFailed(func() error { return errors.Join(db.Set(unfinishedKey, nil), db.Flush()) })
}

// Taking returns one that adds other keys to the same database.
func (b Builder) Taking(keys meta.Span) Builder { return Builder{b.db, keys, b.owner} }

// unlessFailed doesn't wait for work that may be stuck in Pebble.
func (b Builder) unlessFailed(work func() error) error {
	if err := b.owner.Err(); err != nil {
		return err
	}
	done := make(chan error, 1)
	go func() { done <- work() }()
	select {
	case err := <-done:
		return err
	case <-b.owner.Stopped():
		return b.owner.Err()
	}
}

// AddBase takes the parts of the base in any order, and several at once.
func (b Builder) AddBase(p Part) error {
	batch, err := p.Unpack()
	if err != nil {
		return err
	}
	return b.AddUnpacked(batch)
}

// AddUnpacked is AddBase for one that has been.
func (b Builder) AddUnpacked(batch Unpacked) error {
	wanted := false
	err := meta.EachWrite(batch, func(w meta.Write) { wanted = wanted || b.keys.Has(w.Key) })
	if err != nil || !wanted {
		return err
	}
	return b.AddTables(func(yield func(key, value []byte) bool) {
		more := true
		_ = meta.EachWrite(batch, func(w meta.Write) { // it has just been read through
			if more && b.keys.Has(w.Key) {
				more = yield(w.Key, w.Value)
			}
		})
	})
}

// AddTables takes keys that it has never had.
func (b Builder) AddTables(sorted ...body.Table) error {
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
	return b.unlessFailed(func() error { return b.db.Ingest(tables, b.owner.Err) })
}

// AddChanges takes the others, in order.
func (b Builder) AddChanges(p Part) error {
	batch := b.db.NewBatch() // it has no index, so no write to it can fail
	err := p.each(func(w meta.Write) {
		if b.keys.Has(w.Key) {
			batch.Add(w)
		}
	})
	if err != nil {
		return err
	}
	return b.unlessFailed(func() error { return errors.Join(b.db.Apply(batch), batch.Close()) })
}

// Seal follows the last part. It makes all durable, if check finds the database whole.
func (b Builder) Seal(check func() error) error {
	if err := b.unlessFailed(func() error { return b.db.Delete(unfinishedKey) }); err != nil {
		return err
	}
	if err := check(); err != nil {
		return fmt.Errorf("the metadata is not whole: %w", err)
	}
	return b.unlessFailed(b.db.Flush)
}

// Close may follow a failure.
func (b Builder) Close() error { return b.unlessFailed(b.db.Close) }
