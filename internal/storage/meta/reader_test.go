package meta

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestTheLastLevelsFiltersAreReadOnlyWhileTheyFitTheCache(t *testing.T) {
	db := must.Get(Open(Options{FS: vfs.NewMem(), Dir: "db"}, Plain))(t)
	defer db.Close()
	for _, key := range []string{"a", "c"} {
		must.Succeed(t, db.Set([]byte(key), nil))
	}
	must.Succeed(t, db.Compact(t.Context(), []byte("a"), []byte("d")))
	defer Weigh(0, 0)
	for tables, want := range map[int64]string{3 << 30: "true false 1", 65 << 30: "true false 0"} {
		Weigh(tables, 320<<20)
		before := db.pebble.Metrics().Filter.Hits
		values := must.Get(db.FindAll(nil, [][]byte{[]byte("a"), []byte("b")}))(t)
		if got := fmt.Sprint(values[0] != nil, values[1] != nil, db.pebble.Metrics().Filter.Hits-before); got != want {
			t.Errorf("with %d bytes of tables, what is found and how many are ruled out is %s, not %s", tables, got, want)
		}
	}
}
