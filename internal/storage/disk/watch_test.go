package disk

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestADiskThatHangsWhenAskedForItsRoomIsNoticed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w Watch
		var stalled time.Duration
		_, _ = w.Reads(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			time.Sleep(time.Minute)
			stalled = w.Stalled()
			return nil
		}))).GetDiskUsage("/")
		if stalled != time.Minute {
			t.Errorf("after a minute it had waited %v", stalled)
		}
	})
}
