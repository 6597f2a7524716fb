package store_test

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Bug TB5.
func TestAMissingListOfHoldsIsEmptyAndAnEmptyFileIsDamage(t *testing.T) {
	fs := vfs.NewMem()
	s := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	if holds, err := s.Holds(); err != nil || holds == nil || len(holds) > 0 {
		t.Errorf("a new machine has %v: %v", holds, err)
	}
	must.Succeed(t, disk.WriteFile(fs, "/state/witness.legal-holds", ""))
	if _, err := s.Holds(); err == nil {
		t.Error("an empty file passes for a list")
	}
}
