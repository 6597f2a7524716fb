package body

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// denseDisk has 10 GiB left of 40 TiB.
type denseDisk struct{ vfs.FS }

func (denseDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 40 << 40, UsedBytes: 40<<40 - 10<<30, AvailBytes: 10 << 30}, nil
}

// Bug G12.
func TestTheReserveGrowsWithTheMetadata(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		db := must.Get(meta.Open(meta.Options{FS: vfs.NewMem(), Dir: "meta"}, meta.Plain))(t)
		defer db.Close()
		disk := denseDisk{vfs.NewMem()}
		s := must.Get(Open(Options{FS: disk, Dir: "/bodies", Index: Index{DB: db}, Log: slog.New(slog.DiscardHandler)}))(t)
		defer s.Close()
		noise := make([]byte, 1<<20)
		rand.Read(noise)
		must.Succeed(t, errors.Join(db.Set([]byte("a"), noise), db.Sync()))
		must.Succeed(t, db.Flush())
		time.Sleep(watchEvery * 3 / 2)
		if size := s.space.metadata.Load(); size < 1<<20 || s.Full() {
			t.Errorf("it has weighed %d bytes of metadata, and full is %v", size, s.Full())
		}
		s.space.metadata.Store(100 << 30)
		s.space.measure()
		if !s.Full() {
			t.Error("bodies may take the room that compaction needs")
		}
		if s.space.last.Load().nearlyGone() {
			t.Error("the ballast would be dropped long before it is needed")
		}
	})
}
