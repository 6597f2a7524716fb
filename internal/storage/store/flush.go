package store

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// flushes knows when memtables fill faster than Pebble writes them out. Two more, and it would stall every commit.
type flushes struct {
	mu      sync.Mutex
	running bool
	behind  chan struct{} // closed when the flush that is running ends; nil unless another memtable waits for that
}

func (f *flushes) listen(l *pebble.EventListener) {
	l.FlushBegin = func(pebble.FlushInfo) { f.set(true) }
	l.FlushEnd = func(pebble.FlushInfo) { f.set(false) }
	l.WALCreated = func(pebble.WALCreateInfo) {
		f.mu.Lock()
		defer f.mu.Unlock()
		if f.running && f.behind == nil {
			f.behind = make(chan struct{})
		}
	}
}

func (f *flushes) set(running bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.running = running
	if f.behind != nil {
		close(f.behind)
		f.behind = nil
	}
}

// GiveWay waits while commits are coming too fast. It is for those that no client waits for.
//
// It also lets other goroutines go first. A busy process queues those that the network has woken where it seldom looks,
// so on a starved machine workers that keep waking each other would hold up heartbeats and clients for seconds.
func (s *Store) GiveWay(ctx context.Context) {
	runtime.Gosched()
	s.flushes.mu.Lock()
	behind := s.flushes.behind
	s.flushes.mu.Unlock()
	for behind != nil && ctx.Err() == nil && !s.Cramped() { // on a full disk, what waits may be deletions
		select {
		case <-behind:
			return
		case <-ctx.Done():
		case <-time.After(stuckAfter / 4):
		}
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
		m := s.db.Metrics()
		disk.Weigh(m.Total().TablesSize, CacheSize(s.opts.Cache))
		calm := m.WAL.BytesIn-logged <= calmBytes && m.Flush.NumInProgress == 0 && s.Stalled() < glance/2
		// A flush starts a new log, and a full disk has few of those.
		if logged = m.WAL.BytesIn; calm && m.WAL.Size >= shortLog && s.fs.Ample() {
			if _, err := s.db.AsyncFlush(); err != nil {
				s.Fail(fmt.Errorf("flushing the metadata in %s: %w", s.opts.Dir, err))
			}
		}
	}
}
