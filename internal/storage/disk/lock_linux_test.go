package disk

import (
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestALockKeepsOutItsOwnKindAndPebbles(t *testing.T) {
	name := filepath.Join(t.TempDir(), "lock")
	lock := must.Get(Lock(vfs.Default, name))(t)
	if _, err := vfs.Default.Lock(name); err == nil {
		t.Fatal("an earlier release could lock it too")
	}
	if _, err := Lock(vfs.Default, name); err == nil {
		t.Fatal("it was locked twice")
	}
	must.Succeed(t, lock.Close())
	must.Succeed(t, must.Get(Lock(vfs.Default, name))(t).Close())
}
