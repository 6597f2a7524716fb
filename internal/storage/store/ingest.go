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
	compactions compactions

	mu   sync.Mutex
	next *handover // nil while none waits
}

// A handover is the tables that Pebble takes together. Every commit waits while it syncs its manifest, so those that come meanwhile share the next.
type handover struct {
	paths []string
	done  chan struct{}
	err   error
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
	in := &s.ingests
	h, first := in.join(paths)
	if first {
		in.one.Lock()
		defer in.one.Unlock()
		in.mu.Lock()
		in.next = nil
		in.mu.Unlock()
		h.err = s.db.Ingest(context.Background(), h.paths)
		close(h.done)
	}
	<-h.done
	return h.err
}

func (in *ingests) join(paths []string) (h *handover, first bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	first = in.next == nil
	if first {
		in.next = &handover{done: make(chan struct{})}
	}
	in.next.paths = append(in.next.paths, paths...)
	return in.next, first
}

// dropIncoming removes the tables that a crash has left, among the files of the metadata.
func (s *Store) dropIncoming(names []string) {
	for _, name := range numbered(names, incomingSuffix) {
		_ = s.opts.FS.Remove(s.opts.FS.PathJoin(s.path(metaDir), name)) // one that stays only takes room
	}
}
