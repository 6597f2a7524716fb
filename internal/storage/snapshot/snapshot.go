// Package snapshot carries a store's metadata away in parts, for the off-site copy: first a base, and then the changes
// that its journal has made durable since. A Source makes the parts, and a Builder puts them together again.
package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/storage/journal"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// Source makes parts of a running store's metadata. It is safe for concurrent use.
type Source struct {
	db      *meta.DB
	journal journal.Journal
	failed  func() error
	tap     atomic.Pointer[tap]
}

// NewSource takes, as failed, what returns nil while the store works.
func NewSource(db *meta.DB, j journal.Journal, failed func() error) *Source {
	return &Source{db: db, journal: j, failed: failed}
}

func (s *Source) sync() error { return s.journal.Wait(s.journal.Ticket()) }

// Base passes visit all of the metadata as it is at one moment, in order. That is after the last call of Changes,
// and it does no harm that the next call's parts repeat what came in between.
func (s *Source) Base(ctx context.Context, visit func(Part, meta.Span) error) error {
	then := s.db.NewSnapshot()
	defer then.Close()
	err := s.sync()
	for rest := meta.AllKeys; err == nil && rest.Overlaps(meta.AllKeys); {
		var batch meta.Batch
		span := rest
		err = then.Reader().Scan(rest, func(it *meta.Iterator) {
			for it.First(); it.Valid() && batch.Len() < basePartSize; it.Next() {
				if portable(it.Key()) {
					_ = batch.Set(it.Key(), it.Value()) // can't fail without an index
				}
			}
			if it.Valid() {
				span.To = bytes.Clone(it.Key())
			}
		})
		err = cmp.Or(err, s.failed(), ctx.Err())
		if err == nil {
			err = visit(partOf(&batch), span)
		}
		rest.From = span.To
	}
	return err
}
