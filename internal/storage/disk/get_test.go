package disk_test

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
)

func TestTheLastLevelsFiltersAreReadOnlyWhileTheyFitTheCache(t *testing.T) {
	o := &pebble.Options{FS: vfs.NewMem(), FormatMajorVersion: pebble.FormatValueSeparation}
	o.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	db := must.Get(pebble.Open("", o))(t)
	defer db.Close()
	for _, key := range []string{"a", "c"} {
		must.Succeed(t, db.Set([]byte(key), nil, pebble.NoSync))
	}
	must.Succeed(t, db.Compact(t.Context(), []byte("a"), []byte("d"), false))
	defer disk.Weigh(0, 0)
	for tables, want := range map[int64]string{3 << 30: "true false 1", 65 << 30: "true false 0"} {
		disk.Weigh(tables, 320<<20)
		before := db.Metrics().Filter.Hits
		values := must.Get(disk.FindAll(db, nil, [][]byte{[]byte("a"), []byte("b")}))(t)
		if got := fmt.Sprint(values[0] != nil, values[1] != nil, db.Metrics().Filter.Hits-before); got != want {
			t.Errorf("with %d bytes of tables, what is found and how many are ruled out is %s, not %s", tables, got, want)
		}
	}
}
