package disk_test

import (
	"log/slog"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// Bug N22.
func TestATableWaitsForADescriptor(t *testing.T) {
	refusals := 2
	short := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind != errorfs.OpOpen || refusals == 0 {
			return nil
		}
		refusals--
		return syscall.EMFILE
	}))
	must.Succeed(t, must.Get(short.Create("/1.sst", vfs.WriteCategoryUnspecified))(t).Close())
	fs := disk.ForPebble(disk.Options{FS: short, Dir: "/", Log: slog.New(slog.DiscardHandler)})
	must.Succeed(t, must.Get(fs.Open("/1.sst"))(t).Close())
}
