package meta

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// Compacting doesn't rid Pebble's files of all that is deleted. This file has the steps of a scour that take out the rest.
// Pebble has no call for any of them, so each deletes a key that no record has. See journal/erasure-remains.md.

const (
	// manifestSize is the size from which Pebble starts a new manifest, once that would halve it.
	manifestSize = 1 << 20
	remainsLook  = 100 * time.Millisecond
	// noRecord ends a key that is never set.
	noRecord = "\x00\x00no record has this key"
)

// A Scourer takes those steps: AwaitSnapshots, RenewLogs, and then Rewrite.
type Scourer struct {
	DB *DB
	// Err ends a wait. Admit comes before a write. Ample reports whether the disk has room for a new log.
	Err, Admit func() error
	Ample      func() bool
}

// Rewrite replaces every table and manifest that may hold something deleted, and returns once they are gone.
func (s Scourer) Rewrite(ctx context.Context) error {
	if err := s.compactAll(ctx); err != nil {
		return err
	}
	if err := s.rewritePinned(ctx); err != nil {
		return err
	}
	files, err := s.files(func(name string) bool { return IsTable(name) || IsManifest(name) })
	if err != nil {
		return err
	}
	if err := s.renewManifests(ctx); err != nil {
		return err
	}
	return s.awaitRemoval(ctx, files)
}

// AwaitSnapshots returns once no snapshot is older than the call. A compaction keeps all that one can see, and an off-site copy's may be open for hours.
func (s Scourer) AwaitSnapshots(ctx context.Context) error {
	batch := s.DB.NewBatch()
	defer batch.Close()
	_ = batch.Delete(append([]byte{ScrubKey}, noRecord...)) // can't fail without an index
	if err := s.DB.Apply(batch); err != nil {
		return err
	}
	now := batch.raw().SeqNum()
	return s.awaitRemains(ctx, func() (bool, error) {
		open := s.DB.pebble.Metrics().Snapshots
		return open.Count == 0 || open.EarliestSeqNum > now, nil
	})
}

// rewritePinned rewrites the tables of the last level that were made while a snapshot kept deleted records in them.
// Compact passes over such a table unless something lies above it.
func (s Scourer) rewritePinned(ctx context.Context) error {
	levels, err := s.DB.pebble.SSTables(pebble.WithProperties())
	if err != nil {
		return err
	}
	for _, table := range levels[len(levels)-1] {
		if table.Properties.NumDeletions == 0 && table.Properties.SnapshotPinnedKeys == 0 {
			continue
		}
		from := table.Smallest.UserKey
		within := slices.Concat(from, []byte(noRecord))
		if err := s.Admit(); err != nil {
			return err
		}
		if err := s.DB.Delete(within); err != nil {
			return err
		}
		if err := s.DB.Compact(ctx, from, append(within, 0)); err != nil {
			return err
		}
	}
	return nil
}

// renewManifests has Pebble start two new ones, as it keeps the last but one. A manifest quotes the first and the last key of each
// table that there has been since it began, and a key may hold the name of a folder or a script. So long keys soon fill it.
func (s Scourer) renewManifests(ctx context.Context) error {
	const briskly = 64
	padding := slices.Concat([]byte{ScrubKey}, make([]byte, manifestSize/16), []byte(noRecord))
	var seen []string
	for flushes := 0; ; flushes++ {
		manifests, err := s.files(IsManifest)
		if err != nil || len(manifests) == 0 {
			return errors.Join(errors.New("can't find the metadata's manifest"), err)
		}
		latest := slices.MaxFunc(manifests, byNumber)
		if !slices.Contains(seen, latest) {
			seen = append(seen, latest)
		}
		if len(seen) > 2 {
			return nil
		}
		key := padding
		if info, err := s.DB.o.FS.Stat(s.DB.o.FS.PathJoin(s.DB.o.Dir, latest)); err == nil && info.Size() >= manifestSize {
			key = append([]byte{ScrubKey}, noRecord...) // only edits are wanted now, and padding each would cost 128 KiB a table
		}
		if err := s.flushIfRoomy(ctx, key); err != nil {
			return err
		}
		if flushes > briskly && !sleep.For(ctx, remainsLook) { // a large store also wants as many edits as it has tables
			return ctx.Err()
		}
	}
}

func (s Scourer) files(wanted func(name string) bool) ([]string, error) {
	names, err := s.DB.o.FS.List(s.DB.o.Dir)
	return slices.DeleteFunc(names, func(name string) bool { return !wanted(name) }), err
}

// awaitRemoval returns once each of some files is gone, or is a table in use. Pebble keeps one for as long as anybody reads it.
func (s Scourer) awaitRemoval(ctx context.Context, files []string) error {
	return s.awaitRemains(ctx, func() (bool, error) {
		left := map[string]bool{}
		for _, name := range files {
			left[name] = true
		}
		levels, err := s.DB.pebble.SSTables()
		for _, table := range slices.Concat(levels...) {
			delete(left, fmt.Sprintf("%s.sst", table.BackingSSTNum))
		}
		there, listErr := s.files(func(name string) bool { return left[name] })
		return len(there) == 0, errors.Join(err, listErr)
	})
}

func (s Scourer) awaitRemains(ctx context.Context, gone func() (bool, error)) error {
	for pause := remainsLook; ; pause = min(2*pause, 50*remainsLook) {
		if err := s.Err(); err != nil {
			return err
		}
		if done, err := gone(); done || err != nil {
			return err
		}
		if !sleep.For(ctx, pause) {
			return ctx.Err()
		}
	}
}

// compactAll takes a few tables of the last level at a time, as the disk must hold the old and the new at once.
func (s Scourer) compactAll(ctx context.Context) error {
	const atOnce = 256 << 20
	levels, err := s.DB.pebble.SSTables()
	if err != nil {
		return err
	}
	from, size := []byte{0}, uint64(0)
	for _, table := range levels[len(levels)-1] {
		size += table.Size
		if to := table.Largest.UserKey; size >= atOnce && bytes.Compare(from, to) < 0 {
			if err := s.DB.Compact(ctx, from, to); err != nil {
				return err
			}
			from, size = append(bytes.Clone(to), 0), 0
		}
	}
	return s.DB.Compact(ctx, from, []byte{0xff})
}

// RenewLogs starts more logs than Pebble keeps for reuse. The caller has each begin in a new file.
func (s Scourer) RenewLogs(ctx context.Context) error {
	const logs = 7
	for range logs {
		if err := s.flushIfRoomy(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}

// flushIfRoomy first deletes a key, unless that is nil.
func (s Scourer) flushIfRoomy(ctx context.Context, key []byte) error {
	if s.Err() != nil || !s.Ample() {
		return cmp.Or(s.Err(), errors.New("the metadata's disk is too full"))
	}
	if key != nil {
		if err := s.DB.Delete(key); err != nil {
			return err
		}
	}
	flushed, err := s.DB.StartFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
