package store

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// GiveWay waits while commits are coming too fast. It is for those that no client waits for.
//
// It also lets other goroutines go first. A busy process queues those that the network has woken where it seldom looks,
// so on a starved machine workers that keep waking each other would hold up heartbeats and clients for seconds.
func (s *Store) GiveWay(ctx context.Context) {
	runtime.Gosched()
	s.db.AwaitFlush(ctx, s.Cramped) // on a full disk, what waits may be deletions
}

// AwaitCompactions waits while those are far behind. It comes before a large commit that no client waits for.
func (s *Store) AwaitCompactions(ctx context.Context) {
	for s.Err() == nil && s.db.CompactionsLag() && sleep.For(ctx, glance) {
	}
}

// A start after a crash replays the log and flushes it, which for a full memtable takes nearly half a second.
// Only a busy server gains from one so large. So a log of shortLog is flushed, unless it grows by more than calmBytes in a glance.
const (
	shortLog  = 4 << 20
	calmBytes = 256 << 10
	glance    = 250 * time.Millisecond
)

func (s *Store) keepLogShort() {
	for logged := uint64(0); ; {
		select {
		case <-s.stopped:
			return
		case <-time.After(glance):
		}
		m := s.db.Stats()
		meta.Weigh(m.TableBytes, CacheSize(s.opts.Cache))
		calm := m.Logged-logged <= calmBytes && !m.Flushing && s.Stalled() < glance/2
		// A flush starts a new log, and a full disk has few of those.
		if logged = m.Logged; calm && m.Unflushed >= shortLog && s.fs.Ample() {
			if _, err := s.db.StartFlush(); err != nil {
				s.Fail(fmt.Errorf("flushing the metadata in %s: %w", s.opts.Dir, err))
			}
		}
	}
}
