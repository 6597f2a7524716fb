package store

import (
	"context"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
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
	if f.running = running; f.behind != nil {
		close(f.behind)
		f.behind = nil
	}
}

// GiveWay waits while commits are coming too fast. It is for those that no client waits for.
func (s *Store) GiveWay(ctx context.Context) {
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
