package segment

import (
	"bytes"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
)

func TestACallThatIsGivenUpTouchesNoneOfItsCallersMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mem, thawed := vfs.NewMem(), make(chan struct{})
		must.Succeed(t, disk.WriteFile(mem, "read", "stored"))
		var hangs atomic.Int32
		gate := &Gate{Gone: func(hung bool) bool { return hung && hangs.Add(1) > 0 }}
		fs := Gated(errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileWriteAt {
				<-thawed
			}
			return nil
		})), func(string) *Gate { return gate })
		reading, writing := must.Get(fs.Open("read"))(t), must.Get(fs.Create("written", vfs.WriteCategoryUnspecified))(t)
		into, from, began := make([]byte, 6), []byte("honest"), time.Now()
		failures := make(chan error, 2)
		go func() { _, err := reading.ReadAt(into, 0); failures <- err }()
		time.Sleep(HungAfter / 2)
		go func() { _, err := writing.WriteAt(from, 0); failures <- err }()
		_, later := <-failures, <-failures
		_, next := fs.Stat("read")
		if waited := time.Since(began); !errors.Is(later, ErrAway) || !errors.Is(next, ErrAway) || waited > HungAfter+2*lastChance || hangs.Load() == 0 {
			t.Fatalf("after %v: %v, and then %v", waited, later, next)
		}
		must.Succeed(t, errors.Join(reading.Close(), writing.Close()))
		copy(from, "reused")
		close(thawed)
		synctest.Wait()
		if written := must.Get(disk.ReadFile(fs, "written"))(t); string(written) != "honest" || !bytes.Equal(into, make([]byte, 6)) {
			t.Errorf("it wrote %q, and read %q", written, into)
		}
	})
}

func TestCallsThatWorkNeverAskWhetherTheVolumeHasGone(t *testing.T) {
	gate := &Gate{Gone: func(bool) bool { t.Error("it was asked"); return false }}
	fs, name := Gated(vfs.Default, func(string) *Gate { return gate }), t.TempDir()+"/file"
	must.Succeed(t, disk.WriteFile(fs, name, "stored"))
	file := must.Get(fs.Open(name))(t)
	_ = file.Prefetch(0, 6)
	must.Succeed(t, errors.Join(Load(file, Location{Length: 6}, func([]byte) error { return nil }), file.Close()))
}
