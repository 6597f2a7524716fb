package disk

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The order of markers is tested by body's TestPowerLossAtEverySync.
func TestPebbleSpendsTheBallastOnAFullDisk(t *testing.T) {
	mem := vfs.NewMem()
	fullWhileBallastIsThere := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, err := mem.Stat("ballast"); err == nil && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	db, err := pebble.Open("db", &pebble.Options{FS: ForPebble(errorfs.Wrap(mem, fullWhileBallastIsThere), "ballast")})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	ballast, err := mem.Create("ballast", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	ballast.Close()
	if err := db.Delete([]byte("mail"), pebble.Sync); err != nil {
		t.Error(err)
	}
}
