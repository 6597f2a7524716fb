package witness

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bug K107.
func TestAWitnessKnowsThatItIsACopy(t *testing.T) {
	dir := t.TempDir()
	path, moved := filepath.Join(dir, "witness"), filepath.Join(dir, "moved")
	start := func(path string) (copied bool) {
		seen := must.Get(Read(vfs.Default, path))(t)
		w := must.Get(Open(vfs.Default, path, seen))(t)
		must.Succeed(t, w.Write(protocol.Witness{Machine: 1}))
		must.Succeed(t, w.Close())
		return seen != nil && seen.Copied
	}
	start(path)
	original := must.Get(Read(vfs.Default, path))(t)
	if original.Birthmark == 0 {
		t.Skip("this file system doesn't say when a file was made")
	}
	must.Succeed(t, os.Rename(path, moved))
	if start(moved) {
		t.Error("one that was renamed takes itself for a copy")
	}
	must.Eventually(t, func() error { // files that are made within one tick of the kernel's clock are alike
		_ = os.Remove(path)
		must.Succeed(t, os.WriteFile(path, must.Get(os.ReadFile(moved))(t), 0o600))
		if !start(path) {
			return os.ErrExist
		}
		return nil
	})
	if start(path) {
		t.Error("a copy still says so once it has been written to")
	}
}
