package store

import (
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/meta"
)

func TestTablesAndLogsSayAllWithoutTheirManifest(t *testing.T) {
	contents := func(db *meta.DB) map[string]string {
		all, it := map[string]string{}, must.Get(db.NewIter(meta.Span{}))(t)
		for it.First(); it.Valid(); it.Next() {
			all[string(it.Key())] = string(it.Value())
		}
		must.Succeed(t, it.Close())
		return all
	}
	for seed := range uint64(20) {
		fs, random := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0))
		open := func(dir string) *meta.DB {
			return must.Get(meta.Open(meta.Options{FS: fs, Dir: dir}, meta.Plain))(t)
		}
		db := open("old")
		for i := range 1000 {
			key := fmt.Appendf(nil, "%03d", random.IntN(300))
			switch n := random.IntN(200); {
			case n < 130:
				must.Succeed(t, db.Set(key, fmt.Appendf(nil, "%*d", random.IntN(50)*random.IntN(50)*random.IntN(30), i)))
			case n < 190:
				must.Succeed(t, db.Delete(key))
			case n < 196:
				must.Succeed(t, db.DeleteRange(key, append(key[:2:2], 'z')))
			case n < 199:
				must.Succeed(t, db.Flush())
			default:
				must.Succeed(t, db.Compact(t.Context(), key, []byte("z")))
			}
		}
		want := contents(db)
		must.Succeed(t, db.Close())

		db = open("new")
		must.Succeed(t, db.Merge(fs, "old", meta.TablesAmong(must.Get(fs.List("old"))(t)), must.Get(meta.ReadLogs(fs, "old"))(t)))
		if got := contents(db); !maps.Equal(got, want) {
			t.Errorf("seed %d: the %d keys that were merged differ from the %d that there were", seed, len(got), len(want))
		}
		must.Succeed(t, db.Close())
	}
}

// Bug K6. A long read keeps a table on the disk after the one that had its keys' deletions has gone.
func TestAnObsoleteTableBringsNothingBack(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := must.Get(Open(Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	set := func(key, value string) { must.Succeed(t, s.db.Set([]byte(key), []byte(value))) }
	compact := func() {
		must.Succeed(t, s.db.Flush())
		must.Succeed(t, s.db.Compact(t.Context(), []byte{0}, []byte{0xff}))
		s.db.AwaitCleaning()
	}
	set("w deleted", "old")
	set("w changed", "old")
	compact()
	reader := must.Get(s.db.NewIter(meta.Span{}))(t)
	must.Succeed(t, s.db.Delete([]byte("w deleted")))
	set("w changed", "new")
	compact()
	crashed := fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	tables := meta.TablesAmong(must.Get(fs.List("/data/meta"))(t)) // the clone has those that were removed, too
	must.Succeed(t, errors.Join(reader.Close(), s.Close()))

	db := must.Get(meta.Open(meta.Options{FS: crashed, Dir: "new"}, meta.Plain))(t)
	defer db.Close()
	must.Succeed(t, db.Merge(crashed, "/data/meta", tables, nil))
	for key, want := range map[string]string{"w deleted": "", "w changed": "new"} {
		if got, _, err := db.Get([]byte(key), meta.Likely); string(got) != want || err != nil {
			t.Errorf("%q is %q, and not %q (%v)", key, got, want, err)
		}
	}
}
