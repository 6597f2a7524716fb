package meta

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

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
	one    sync.Mutex // or a checkpoint
	tables atomic.Uint64

	mu   sync.Mutex
	next *handover // nil while none waits
}

// A handover is the tables that Pebble takes together. Every commit waits while it syncs its manifest, so those that come meanwhile share the next.
type handover struct {
	paths []string
	done  chan struct{}
	err   error
}

// A Table writes its keys, in order.
type Table func(*TableWriter) error

// A TableWriter makes one.
type TableWriter sstable.Writer

// Set adds a key above all that it has had.
func (w *TableWriter) Set(key, value []byte) error { return (*sstable.Writer)(w).Set(key, value) }

// Ingest has Pebble take all of the tables or none. While they are written it runs prepare.
func (db *DB) Ingest(tables []Table, prepare func() error) error {
	var paths []string
	var writers errgroup.Group
	writers.Go(prepare)
	for _, t := range tables {
		path := db.o.FS.PathJoin(db.o.Dir, fmt.Sprint(db.ingests.tables.Add(1), incomingSuffix))
		paths = append(paths, path)
		writers.Go(func() error { return db.writeTable(path, t) })
	}
	err := writers.Wait()
	if err == nil {
		err = db.handToPebble(paths)
	}
	for i := 0; i < len(paths) && err != nil; i++ {
		_ = db.o.FS.Remove(paths[i]) // or the next start does
	}
	return err
}

func (db *DB) writeTable(path string, fill Table) error {
	f, err := db.o.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	o := db.pebbleOptions()
	o.EnsureDefaults()
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: o.BytesPerSync})
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), o.MakeWriterOptions(0, db.pebble.TableFormat()))
	return errors.Join(fill((*TableWriter)(w)), w.Close()) // which syncs it
}

func (db *DB) handToPebble(paths []string) error {
	in := &db.ingests
	h, first := in.join(paths)
	if first {
		in.one.Lock()
		defer in.one.Unlock()
		in.mu.Lock()
		in.next = nil
		in.mu.Unlock()
		h.err = db.pebble.Ingest(context.Background(), h.paths)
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

// DropIncoming removes the tables that a crash has left, among the files of the metadata.
func DropIncoming(fsys vfs.FS, dir string, names []string) {
	for _, name := range numbered(names, incomingSuffix) {
		_ = fsys.Remove(fsys.PathJoin(dir, name)) // one that stays only takes room
	}
}
