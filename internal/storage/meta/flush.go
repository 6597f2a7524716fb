package meta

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
	f.running = running
	if f.behind != nil {
		close(f.behind)
		f.behind = nil
	}
}

// AwaitFlush waits while memtables fill faster than they are written out, unless the flush is stuck.
func (db *DB) AwaitFlush(ctx context.Context, stuck func() bool) {
	db.flushes.mu.Lock()
	behind := db.flushes.behind
	db.flushes.mu.Unlock()
	for behind != nil && ctx.Err() == nil && !stuck() {
		select {
		case <-behind:
			return
		case <-ctx.Done():
		case <-time.After(250 * time.Millisecond):
		}
	}
}
