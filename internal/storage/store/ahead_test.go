package store_test

import (
	"bytes"
	"log/slog"
	"runtime/debug"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/store"
)

func TestAnAccountThatWasFetchedAheadOpensWithoutTheTables(t *testing.T) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt && meta.IsTable(op.Path) && bytes.Contains(debug.Stack(), []byte("(*Account).Scan")) {
			t.Errorf("it has read %s", op.Path)
		}
		return nil
	}))
	s := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	account := s.Account("ann")
	for i := range 1000 { // many blocks between the two kinds
		account.Set([]byte{ledger.MessageKey, byte(i >> 8), byte(i)}, make([]byte, 100))
	}
	for _, kind := range ledger.FirstRead() {
		account.Set([]byte{kind}, []byte{1})
	}
	must.Get(s.Commit(store.Step{Keys: account}))(t)
	must.Succeed(t, s.DB().Flush())

	store.FetchAhead(s, "ann")
	for _, kind := range ledger.FirstRead() {
		account.Scan([]byte{kind}, []byte{kind + 1}, func(_, _ []byte) bool { return false })
	}
}
