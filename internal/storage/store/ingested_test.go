package store

import (
	"bytes"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
)

// makeLarge pads an account's writes until they go into tables.
func makeLarge(a *Account) {
	a.Set([]byte("padding"), make([]byte, minIngest))
	a.Delete([]byte("padding"))
	a.LinkAll(nil)
}

func (c *compactions) endBulk() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.bulkUntil = time.Time{}
}

// Bug S50.
func TestLargeCommitsKeepTheirOrderWithoutTheManifest(t *testing.T) {
	contents := func(db *pebble.DB) map[string]string {
		all, it := map[string]string{}, must.Get(db.NewIter(&pebble.IterOptions{UpperBound: []byte{accountKey + 1}}))(t)
		for it.First(); it.Valid(); it.Next() {
			all[string(it.Key())] = string(it.Value())
		}
		must.Succeed(t, it.Close())
		return all
	}
	for seed := range uint64(40) {
		fs, random := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0))
		s := must.Get(Open(Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
		for i := range 16 {
			a := s.Account(fmt.Sprint("u", random.IntN(3)))
			for range 4 {
				switch key := fmt.Appendf(nil, "%02d", random.IntN(20)); random.IntN(8) {
				case 0:
					a.DeleteRange(key, append(bytes.Clone(key[:1]), 'z'))
				case 1, 2:
					a.Delete(key)
				default:
					a.Set(key, fmt.Append(nil, i))
				}
			}
			if random.IntN(4) == 0 {
				makeLarge(a)
			}
			must.Get(a.Commit())(t)
			switch random.IntN(12) {
			case 0:
				must.Succeed(t, s.db.Flush())
			case 1:
				s.ingests.compactions.endBulk()
				must.Succeed(t, s.db.Compact(t.Context(), a.full(nil), []byte{accountKey + 1}, false))
			}
		}
		want := contents(s.db)
		must.Succeed(t, s.Close())

		db := must.Get(pebble.Open("new", &pebble.Options{FS: fs, Logger: quiet{pebble.DefaultLogger}}))(t)
		tables, logs := numbered(must.Get(fs.List("/data/meta"))(t), tableSuffix), must.Get(readLogs(fs, "/data/meta"))(t)
		must.Succeed(t, mergeInto(db, fs, "/data/meta", tables, logs))
		if got := contents(db); !maps.Equal(got, want) {
			t.Errorf("seed %d: the tables and logs say %q, and not %q", seed, got, want)
		}
		must.Succeed(t, db.Close())
	}
}
