package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// A large commit of snapshots is sorted into tables, which Pebble takes as they are. That spares the log and the memtable, and no other
// commit waits for its bytes. It is a commit like any other: Pebble takes all of the tables or none, in order with its log. The heads are in
// them too, so no account is ever half filled. See journal/snapshots.md.

// minIngest is how many bytes make that worth the flush which it forces.
const minIngest = 4 << 20

// incomingSuffix ends the name of a table that Pebble has yet to take.
const incomingSuffix = ".incoming"

type ingests struct {
	one         sync.Mutex // at a time, as each adds two memtables to Pebble's queue, and four stall all commits
	tables      atomic.Uint64
	compactions compactions
}

// write is one of a batch's.
type write struct {
	abbreviated uint64 // its key, for sorting
	key, value  []byte
	kind        pebble.InternalKeyKind
	order       uint32
}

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

// table is what one will hold. Its deleted ranges take only what was there before.
type table struct{ points, ranges []write }

// ingest commits the steps in that way, if they are large enough and the disk has ample room.
func (s *Store) ingest(steps []Step) (done bool, err error) {
	size := 0
	for _, step := range steps {
		if a := step.Keys; a.bulk && a.batch != nil {
			size += a.batch.Len()
		}
	}
	if size < minIngest || s.Err() != nil || s.fs.Scarce() {
		return false, nil
	}
	paths, err := s.writeTables(sortIntoTables(steps))
	if err == nil {
		err = s.handToPebble(paths)
	}
	if err == nil {
		return true, nil
	}
	for _, path := range paths {
		_ = s.opts.FS.Remove(path) // or the next start does
	}
	if disk.NoSpace(err) || disk.OutOfFiles(err) { // Pebble has taken nothing, and the log can wait for either
		return false, nil
	}
	s.Fail(fmt.Errorf("writing tables of metadata in %s: %w", s.opts.Dir, err))
	return false, s.Err()
}

// sortIntoTables returns one for each run of neighbouring accounts, and one for each other first byte of a key.
// So none overlaps another, and several cores can share the work, for which the accounts are locked.
func sortIntoTables(steps []Step) (tables []*table) {
	runs := neighbours(steps)
	sorted := make([][256]table, len(runs))
	var sorters sync.WaitGroup
	for i, run := range runs {
		sorters.Go(func() {
			sorted[i][accountKey].points = make([]write, 0, run.writes)
			for _, a := range run.accounts {
				a.sortInto(&sorted[i])
			}
		})
	}
	sorters.Wait()
	shared := [256]table{ingestKey: {points: []write{overlap}}}
	for i := range sorted {
		for first, t := range sorted[i] {
			if first == accountKey {
				tables = append(tables, &t)
			} else {
				shared[first].points = append(shared[first].points, t.points...)
			}
		}
	}
	for _, t := range shared {
		slices.SortFunc(t.points, compareWrites)
		tables = append(tables, &table{points: settle(t.points)})
	}
	return slices.DeleteFunc(tables, func(t *table) bool { return len(t.points)+len(t.ranges) == 0 })
}

// accountRun is some accounts whose own keys share a table.
type accountRun struct {
	accounts []*Account
	writes   int
}

// neighbours cuts those that have written anything into runs, in order.
func neighbours(steps []Step) (runs []accountRun) {
	const writesPerRun = 48 << 10
	byName := func(a, b Step) int { return strings.Compare(a.Keys.name, b.Keys.name) }
	for _, step := range slices.SortedFunc(slices.Values(steps), byName) {
		if step.Keys.batch == nil {
			continue
		}
		if len(runs) == 0 || runs[len(runs)-1].writes >= writesPerRun {
			runs = append(runs, accountRun{})
		}
		last := &runs[len(runs)-1]
		last.accounts, last.writes = append(last.accounts, step.Keys), last.writes+int(step.Keys.batch.Count())
	}
	return runs
}

// sortInto adds the account's batch. It settles the account's own keys, which are the only ones that it can delete by range.
func (a *Account) sortInto(tables *[256]table) {
	all := &tables[accountKey]
	own := all.points[len(all.points):]
	for r := a.batch.Reader(); len(r) > 0; {
		kind, key, value, _, _ := r.Next() // the batch has never left memory
		switch t := &tables[key[0]]; {
		case kind == pebble.InternalKeyKindRangeDelete:
			own = slices.DeleteFunc(own, func(w write) bool { return bytes.Compare(key, w.key) <= 0 && bytes.Compare(w.key, value) < 0 })
			all.ranges = append(all.ranges, write{key: key, value: value})
		case t == all:
			own = append(own, write{abbreviate(key[a.prefix:]), key, value, kind, uint32(a.batch.Len() - len(r))})
		default:
			t.points = append(t.points, write{abbreviate(key[1:]), key, value, kind, uint32(len(t.points))})
		}
	}
	slices.SortStableFunc(own, compareWrites) // which is the quicker if nearly all are in order
	all.points = all.points[:len(all.points)+len(settle(own))]
}

var abbreviate = pebble.DefaultComparer.AbbreviatedKey

// writeTables returns their paths, even with an error.
func (s *Store) writeTables(tables []*table) (paths []string, err error) {
	at, err := s.newStamp()
	if err != nil {
		return nil, err
	}
	var writers errgroup.Group
	for _, t := range tables {
		path := s.opts.FS.PathJoin(s.path(metaDir), fmt.Sprint(s.ingests.tables.Add(1), incomingSuffix))
		paths = append(paths, path)
		writers.Go(func() error { return s.writeTable(path, t, at) })
	}
	return paths, writers.Wait()
}

func (s *Store) writeTable(path string, t *table, at stamp) error {
	f, err := s.opts.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	o := s.pebbleOptions()
	o.BlockPropertyCollectors = append(o.BlockPropertyCollectors, func() pebble.BlockPropertyCollector { return at })
	o.EnsureDefaults()
	f = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: o.BytesPerSync})
	w := sstable.NewWriter(objstorageprovider.NewFileWritable(f), o.MakeWriterOptions(0, s.db.TableFormat()))
	slices.SortFunc(t.ranges, compareWrites)
	var end []byte
	for _, r := range t.ranges { // which must not overlap
		if bytes.Compare(r.value, end) > 0 {
			err = cmp.Or(err, w.DeleteRange(slices.MaxFunc([][]byte{r.key, end}, bytes.Compare), r.value))
			end = r.value
		}
	}
	for i := 0; i < len(t.points) && err == nil; i++ {
		if p := &t.points[i]; p.kind == pebble.InternalKeyKindSet {
			err = w.Set(p.key, p.value)
		} else {
			err = w.Delete(p.key)
		}
	}
	return errors.Join(err, w.Close()) // which syncs it
}

func (s *Store) handToPebble(paths []string) error {
	s.ingests.one.Lock()
	defer s.ingests.one.Unlock()
	for patience := time.After(stuckAfter); s.awaitFlush(patience); {
	}
	// The steps rest on earlier commits. Pebble keeps that order through a crash only for those that have some of the same keys.
	if err := cmp.Or(s.logHeard(), s.Sync(), s.ensureNote()); err != nil {
		return err
	}
	s.ingests.compactions.noteBulk()
	return s.db.Ingest(context.Background(), paths)
}

// awaitFlush reports whether one was running, and has ended in time.
func (s *Store) awaitFlush(patience <-chan time.Time) bool {
	ended := s.flushes.current()
	if ended == nil {
		return false
	}
	select {
	case <-ended:
		return true
	case <-patience:
		return false
	}
}

// dropIncoming removes the tables that a crash has left, among the files of the metadata.
func (s *Store) dropIncoming(names []string) {
	for _, name := range numbered(names, incomingSuffix) {
		_ = s.opts.FS.Remove(s.opts.FS.PathJoin(s.path(metaDir), name)) // one that stays only takes room
	}
}
