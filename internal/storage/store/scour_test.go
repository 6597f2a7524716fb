package store_test

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Bug KN17.
func TestAScourLeavesNoDeletedRecordInAnyFile(t *testing.T) {
	dir, script := t.TempDir(), bodytest.Noise(32)
	s := must.Get(store.Open(store.Options{FS: vfs.Default, Dir: dir, Witness: t.TempDir() + "/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	inAFile := func() bool {
		return slices.ContainsFunc(must.Get(filepath.Glob(dir+"/*/*"))(t), func(path string) bool {
			data, _ := os.ReadFile(path) // it may have just gone
			return bytes.Contains(data, script)
		})
	}
	account := s.Account("u")
	account.Set([]byte("script"), script)
	must.Get(account.Commit())(t)
	must.Succeed(t, s.DB().Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	account.Delete([]byte("script"))
	must.Get(account.Commit())(t)
	if !inAFile() {
		t.Fatal("it was never in a file")
	}
	must.Succeed(t, s.Scour(t.Context(), 1))
	must.Await(t, "it to leave the files", func() bool { return !inAFile() })
}
