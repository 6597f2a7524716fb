package meta

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestAStartWaitsForNoCompaction(t *testing.T) {
	const perTable = time.Minute
	fakeclock.Test(t, func(t *testing.T) {
		o := Options{FS: vfs.NewMem(), Dir: "meta", Refilling: func() bool { return false }}
		db := must.Get(Open(o, AmendCopy))(t)
		for range 10 {
			must.Succeed(t, db.pebble.Set([]byte("a"), nil, pebble.Sync))
			must.Succeed(t, db.pebble.Flush())
		}
		must.Succeed(t, db.pebble.Set([]byte("a"), nil, pebble.Sync))
		must.Succeed(t, db.Close())

		o.Through = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && IsTable(op.Path) {
				time.Sleep(perTable)
			}
			return nil
		}))
		began := time.Now()
		db = must.Get(Open(o, Serve))(t)
		defer db.Close()
		if took := time.Since(began); took != perTable {
			t.Errorf("it took %v, and the flush of its log %v", took, perTable)
		}
		if time.Sleep(2 * perTable); depth(db.pebble) > 0 {
			t.Errorf("%d tables are still piled up", depth(db.pebble))
		}
	})
}
