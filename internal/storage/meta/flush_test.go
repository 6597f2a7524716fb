package meta

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/storage/disk"
)

func TestACommitWaitsOnlyForAFlushThatIsBehindAndCanEnd(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		db, fs := new(DB), disk.ForPebble(disk.Options{FS: vfs.NewMem(), Log: slog.New(slog.DiscardHandler)})
		var events pebble.EventListener
		db.flushes.listen(&events)
		var waiting atomic.Int64
		expect := func(when string, want int64) {
			waiting.Add(1)
			go func() {
				db.AwaitFlush(t.Context(), fs.Waiting)
				waiting.Add(-1)
			}()
			if time.Sleep(time.Second); waiting.Load() != want {
				t.Errorf("%s, %d are waiting", when, waiting.Load())
			}
		}
		events.FlushBegin(pebble.FlushInfo{})
		expect("during a flush", 0)
		events.WALCreated(pebble.WALCreateInfo{})
		expect("with another memtable full", 1)
		events.FlushEnd(pebble.FlushInfo{})
		expect("after the flush", 0)

		events.FlushBegin(pebble.FlushInfo{})
		events.WALCreated(pebble.WALCreateInfo{})
		expect("behind again", 1)
		go fs.Retry(func() error {
			if t.Context().Err() != nil {
				return nil
			}
			return syscall.ENOSPC
		})
		t.Cleanup(func() { time.Sleep(time.Second) })
		expect("once the flush has found the disk full", 0)
	})
}
