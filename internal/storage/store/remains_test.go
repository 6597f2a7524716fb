package store_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Bug RX3. Pebble keeps the last manifest but one, which is one that the scour has filled.
func TestAScourOfManyTablesLeavesSmallManifests(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := must.Get(store.Open(store.Options{FS: vfs.Default, Dir: dir, Witness: t.TempDir() + "/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	must.Succeed(t, s.DB().Compact(t.Context(), []byte{0}, []byte{0xff}))
	var tables []meta.Table
	for i := range 200 {
		tables = append(tables, func(w *meta.TableWriter) error { return w.Set([]byte{0xfe, byte(i >> 8), byte(i)}, []byte("x")) })
	}
	must.Succeed(t, s.DB().Ingest(tables, s.Err))
	must.Succeed(t, s.Scour(t.Context(), 1))
	for _, path := range must.Get(filepath.Glob(dir + "/*/MANIFEST-*"))(t) {
		if info, err := os.Stat(path); err == nil && info.Size() > 3<<20 {
			t.Errorf("%s has %d bytes", path, info.Size())
		}
	}
}
