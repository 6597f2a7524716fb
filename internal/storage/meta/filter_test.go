package meta

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
)

// keysOf returns a message's keys: first the two that are looked for when it is new.
func keysOf(message int) [][]byte {
	id := sha256.Sum256(fmt.Append(nil, message))
	key := func(prefix string) []byte { return append([]byte(prefix), id[:]...) }
	return [][]byte{key("b"), key("aann\x00m"),
		append(key("b"), "\x00aann"...), key("aann\x00e"), key("aann\x00s"), key("aann\x00v"), key("A\x00\x00\x00\x00\x00\x00\x00\x01bob\x00e"), key("C"), key("r")}
}

const filtered = 2000

// writeFiltered leaves the even messages in the last level.
func writeFiltered(t *testing.T, fs vfs.FS, policy pebble.FilterPolicy) {
	db := newDB(Options{FS: fs, Dir: "db"})
	p := db.pebbleOptions()
	p.Levels[0].FilterPolicy = policy
	must.Get(db.open(p))(t)
	for i := range filtered {
		for _, key := range keysOf(2 * i) {
			must.Succeed(t, db.Set(key, []byte{1}))
		}
	}
	must.Succeed(t, db.Compact(t.Context(), AllKeys.From, AllKeys.To))
	must.Succeed(t, db.Close())
}

// ruledOut checks that exactly the even messages are found, and returns for how many of the odd ones' first two keys no block was read.
func ruledOut(t *testing.T, db *DB) (n int64) {
	t.Helper()
	for i := range 2 * filtered {
		for k, key := range keysOf(i) {
			var before int64
			counts := i%2 == 1 && k < 2 && i < 200
			if counts {
				before = db.pebble.Metrics().Filter.Hits
			}
			if _, found, err := db.Get(key, Unlikely); err != nil || found != (i%2 == 0) {
				t.Fatalf("%q of message %d: found is %v (%v)", key, i, found, err)
			}
			if counts {
				n += db.pebble.Metrics().Filter.Hits - before
			}
		}
	}
	return n
}

func serveWith(t *testing.T, fs vfs.FS, cache int64) *DB {
	db := must.Get(Open(Options{FS: fs, Dir: "db", Cache: cache, Refilling: func() bool { return false }}, Serve))(t)
	db.Opened()
	t.Cleanup(func() { must.Succeed(t, db.Close()) })
	return db
}

func TestFiltersHaveOnlyTheKeysThatAreOftenMissed(t *testing.T) {
	fs := vfs.NewMem()
	writeFiltered(t, fs, smallFilter{})
	db := serveWith(t, fs, 64<<20)
	if n := ruledOut(t, db); n < 190 {
		t.Errorf("%d of 200 are ruled out", n)
	}
	var size uint64
	for _, table := range slices.Concat(must.Get(db.pebble.SSTables(pebble.WithProperties()))(t)...) {
		size += table.Properties.FilterSize
	}
	if size == 0 || size > 3*filtered {
		t.Errorf("the filters of %d messages take %d bytes", filtered, size)
	}
}

func TestOlderTablesFiltersAreReadOnlyIfTheyFitTheCache(t *testing.T) {
	for cache, used := range map[int64]bool{64 << 20: true, 1 << 10: false} {
		fs := vfs.NewMem()
		writeFiltered(t, fs, bitsPerKey)
		if n := ruledOut(t, serveWith(t, fs, cache)); (n > 0) != used {
			t.Errorf("with a cache of %d bytes, %d are ruled out", cache, n)
		}
	}
}

// Tables that are on disk rely on each of these answers.
func TestWhatIsFilteredNeverChangesUnderOneName(t *testing.T) {
	var left []byte
	for b := range 256 {
		for place, key := range []string{"%cx", "aann\x00%cx", "A12345678ann\x00%cx"} {
			if !worthFiltering(bytes.Replace([]byte(key), []byte("%c"), []byte{byte(b)}, 1)) {
				left = fmt.Appendf(left, "%d%c ", place, b)
			}
		}
	}
	if got := fmt.Sprint(smallFilter{}.Name(), ": ", string(left)); got != "twinbox.small-1: 0C 0K 1e 2e 0r 1s 2s 0u 1v 2v " {
		t.Errorf("it leaves out %q", got)
	}
}
