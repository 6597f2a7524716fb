package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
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

// awaitSnapshots returns once no snapshot is older than the call. A compaction keeps all that one can see, and an off-site copy's may be open for hours.
func (s *Store) awaitSnapshots(ctx context.Context) error {
	batch := s.db.NewBatch()
	defer batch.Close()
	_ = batch.Delete(append([]byte{scrubKey}, noRecord...), nil) // can't fail without an index
	if err := batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	now := batch.SeqNum()
	return s.awaitRemains(ctx, func() (bool, error) {
		open := s.db.Metrics().Snapshots
		return open.Count == 0 || open.EarliestSeqNum > now, nil
	})
}

// rewritePinned rewrites the tables of the last level that were made while a snapshot kept deleted records in them.
// Compact passes over such a table unless something lies above it.
func (s *Store) rewritePinned(ctx context.Context) error {
	levels, err := s.db.SSTables(pebble.WithProperties())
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
		if err := s.db.Delete(within, pebble.NoSync); err != nil {
			return err
		}
		if err := s.db.Compact(ctx, from, append(within, 0), false); err != nil {
			return err
		}
	}
	return nil
}

// renewManifests has Pebble start two new ones, as it keeps the last but one. A manifest quotes the first and the last key of each
// table that there has been since it began, and a key may hold the name of a folder or a script. So long keys soon fill it.
func (s *Store) renewManifests(ctx context.Context) error {
	const briskly = 64
	padding := slices.Concat([]byte{scrubKey}, make([]byte, manifestSize/16), []byte(noRecord))
	var seen []string
	for flushes := 0; ; flushes++ {
		manifests, err := s.metaFiles(func(name string) bool { return strings.HasPrefix(name, manifestPrefix) })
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
		if info, err := s.opts.FS.Stat(s.opts.FS.PathJoin(s.path(metaDir), latest)); err == nil && info.Size() >= manifestSize {
			key = append([]byte{scrubKey}, noRecord...) // only edits are wanted now, and padding each would cost 128 KiB a table
		}
		if err := s.flushIfRoomy(ctx, key); err != nil {
			return err
		}
		if flushes > briskly && !sleep.For(ctx, remainsLook) { // a large store also wants as many edits as it has tables
			return ctx.Err()
		}
	}
}

func (s *Store) metaFiles(wanted func(name string) bool) ([]string, error) {
	names, err := s.opts.FS.List(s.path(metaDir))
	return slices.DeleteFunc(names, func(name string) bool { return !wanted(name) }), err
}

func isTableOrManifest(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasPrefix(name, manifestPrefix)
}

// awaitRemoval returns once each of some files is gone, or is a table in use. Pebble keeps one for as long as anybody reads it.
func (s *Store) awaitRemoval(ctx context.Context, files []string) error {
	return s.awaitRemains(ctx, func() (bool, error) {
		left := map[string]bool{}
		for _, name := range files {
			left[name] = true
		}
		levels, err := s.db.SSTables()
		for _, table := range slices.Concat(levels...) {
			delete(left, fmt.Sprintf("%s.sst", table.BackingSSTNum))
		}
		there, listErr := s.metaFiles(func(name string) bool { return left[name] })
		return len(there) == 0, errors.Join(err, listErr)
	})
}

func (s *Store) awaitRemains(ctx context.Context, gone func() (bool, error)) error {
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
