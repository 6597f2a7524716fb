package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// Pebble can take tables as they are, which spares the log and the memtable. Only the manifest says when it took one, so a
// recovery without that counts it as older than everything. Hence their keys must never have been written, or deleted, before.

// incomingSuffix ends the name of a table that Pebble has yet to take.
const incomingSuffix = ".incoming"

type ingests struct {
	one         sync.Mutex // or a checkpoint
	tables      atomic.Uint64
	restUntil   atomic.Pointer[time.Time]
	compactions compactions
}

// resting reports whether Pebble has lately spent over a quarter of its time in taking tables. Every commit waits for a part of that.
func (in *ingests) resting() bool {
	until := in.restUntil.Load()
	return until != nil && time.Now().Before(*until)
}

// write is one of a batch's.
type write struct {
	abbreviated uint64 // its key, for sorting
	key, value  []byte
	kind        pebble.InternalKeyKind
	order       uint32
}

var abbreviate = pebble.DefaultComparer.AbbreviatedKey

func compareWrites(a, b write) int {
	if a.abbreviated != b.abbreviated {
		return cmp.Compare(a.abbreviated, b.abbreviated)
	}
	return cmp.Or(bytes.Compare(a.key, b.key), cmp.Compare(b.order, a.order))
}

// settle leaves, of sorted writes, only the last to each key.
func settle(writes []write) []write {
	return slices.CompactFunc(writes, func(a, b write) bool { return a.abbreviated == b.abbreviated && bytes.Equal(a.key, b.key) })
}

// addTo is for a write to one key, and a batch with no index, which can't fail.
func (w write) addTo(batch *pebble.Batch) {
	if w.kind == pebble.InternalKeyKindSet {
		_ = batch.Set(w.key, w.value, nil)
	} else {
		_ = batch.Delete(w.key, nil)
	}
}

// A table writes its keys, in order.
type table func(*sstable.Writer) error

// ingest has Pebble take all of the tables or none. While they are written it runs prepare.
func (s *Store) ingest(tables []table, prepare func() error) error {
	var paths []string
	var writers errgroup.Group
	writers.Go(prepare)
	for _, t := range tables {
		path := s.opts.FS.PathJoin(s.path(metaDir), fmt.Sprint(s.ingests.tables.Add(1), incomingSuffix))
		paths = append(paths, path)
		writers.Go(func() error { return s.writeTable(path, t) })
	}
	err := writers.Wait()
	if err == nil {
		err = s.handToPebble(paths)
	}
	for i := 0; i < len(paths) && err != nil; i++ {
		_ = s.opts.FS.Remove(paths[i]) // or the next start does
	}
	return err
}

func (s *Store) writeTable(path string, fill table) error {
	f, err := s.opts.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	o := s.pebbleOptions()
	o.EnsureDefaults()
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: o.BytesPerSync})
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), o.MakeWriterOptions(0, s.db.TableFormat()))
	return errors.Join(fill(w), w.Close()) // which syncs it
}

func (s *Store) handToPebble(paths []string) error {
	s.ingests.one.Lock()
	defer s.ingests.one.Unlock()
	began := time.Now()
	err := s.db.Ingest(context.Background(), paths)
	s.ingests.restUntil.Store(new(began.Add(4 * time.Since(began))))
	return err
}

// dropIncoming removes the tables that a crash has left, among the files of the metadata.
func (s *Store) dropIncoming(names []string) {
	for _, name := range numbered(names, incomingSuffix) {
		_ = s.opts.FS.Remove(s.opts.FS.PathJoin(s.path(metaDir), name)) // one that stays only takes room
	}
}
