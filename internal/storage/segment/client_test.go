package segment

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
)

// That cost each message a second seek.
func TestReadingAheadDoesNotLookForTheVolume(t *testing.T) {
	gate := &Gate{Gone: func(bool) bool {
		t.Error("it did")
		return false
	}}
	fs := Gated(vfs.Default, func(string) *Gate { return gate })
	file := must.Get(fs.Create(filepath.Join(t.TempDir(), "file"), vfs.WriteCategoryUnspecified))(t)
	defer file.Close()
	_ = file.Prefetch(0, pageSize)
}
