package store_test

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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
	must.Succeed(t, s.DB().Compact(t.Context(), []byte{0}, []byte{0xff}))
	account.Delete([]byte("script"))
	must.Get(account.Commit())(t)
	if !inAFile() {
		t.Fatal("it was never in a file")
	}
	must.Succeed(t, s.Scour(t.Context(), 1))
	must.Await(t, "it to leave the files", func() bool { return !inAFile() })
}

// Bug OS4. Bug KN17.
func TestAScourEndsOnlyOnceNoSnapshotOrManifestKeepsWhatWasDeleted(t *testing.T) {
	dir, name, script := t.TempDir(), bodytest.Noise(32), bodytest.Noise(33)[1:]
	s := must.Get(store.Open(store.Options{FS: vfs.Default, Dir: dir, Witness: t.TempDir() + "/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	holders := func() []string {
		return slices.DeleteFunc(must.Get(filepath.Glob(dir+"/*/*"))(t), func(path string) bool {
			data, _ := os.ReadFile(path) // it may have just gone
			return !bytes.Contains(data, name) && !bytes.Contains(data, script)
		})
	}
	commit := func(change func(*store.Account)) {
		account := s.Account("u")
		change(account)
		must.Get(account.Commit())(t)
	}
	// They go straight to Pebble, so that they are alone in their tables, of which the name is then the last key.
	key := slices.Concat([]byte{0xfe, 0xff}, name)
	must.Succeed(t, s.Scour(t.Context(), 3)) // which leaves the store's own keys in tables of their own
	must.Succeed(t, s.DB().Compact(t.Context(), []byte{0}, []byte{0xff}))
	for i := range 1000 { // with so few deletions, Pebble would not rewrite the table by itself
		must.Succeed(t, errors.Join(s.DB().Set([]byte{0xfe, byte(i >> 8), byte(i)}, bodytest.Noise(100)), s.DB().Sync()))
	}
	must.Succeed(t, errors.Join(s.DB().Set(key, script), s.DB().Sync()))
	_, release := s.Account("u").Snapshot()
	must.Succeed(t, errors.Join(s.DB().Delete(key), s.DB().Sync()))
	must.Succeed(t, s.DB().Compact(t.Context(), []byte{0xfe}, []byte{0xff}))
	commit(func(a *store.Account) { a.Set([]byte("other"), []byte("x")) })
	if !slices.ContainsFunc(holders(), func(path string) bool { return strings.Contains(path, "MANIFEST") }) {
		t.Fatalf("it is only in %q", holders())
	}

	brief, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if err := s.Scour(brief, 1); err == nil || must.Get(s.Scoured())(t) == 1 {
		t.Errorf("the scour has ended beside a snapshot, and left it in %q", holders())
	}
	release()
	must.Succeed(t, s.Scour(t.Context(), 2))
	if left := holders(); len(left) > 0 {
		t.Errorf("it is still in %q", left)
	}
}
