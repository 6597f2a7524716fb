package store

import (
	"context"

	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// A dirty account costs a few scattered reads of the metadata, which take a disk as long as this much in a row.
const scatteredCost = 128 << 10

// Warm reads all the metadata into the page cache, if that is less work than the dirty accounts' own reads
// would be. The peer's cost as much as ours. It is only a short cut, so it ignores errors: files come and go meanwhile.
func (s *Store) Warm(ctx context.Context, peerDirty int64, throttle *segment.Throttle) {
	select {
	case <-s.queue.counted:
	case <-ctx.Done():
	}
	if s.db.Stats().TableBytes > (s.Queue().Accounts+peerDirty)*scatteredCost {
		return
	}
	dir := s.opts.FS.PathJoin(s.opts.Dir, metaDir)
	names, _ := s.opts.FS.List(dir)
	for _, name := range names {
		if meta.IsTable(name) {
			s.warm(ctx, s.opts.FS.PathJoin(dir, name), throttle)
		}
	}
}

func (s *Store) warm(ctx context.Context, path string, throttle *segment.Throttle) {
	file, err := s.opts.FS.Open(path)
	if err != nil {
		return
	}
	defer file.Close()
	const piece = 1 << 20
	for at := int64(0); err == nil && ctx.Err() == nil; at += piece {
		throttle.GiveWay()
		_ = file.Prefetch(at, piece)
		_, err = file.ReadAt(make([]byte, 1), at+piece-1) // to wait for it: all at once would hold up live syncs
	}
}
