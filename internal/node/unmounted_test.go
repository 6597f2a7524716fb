package node_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/node"
)

// mounts tells a node that its data folder is a file system of its own, or that it is not.
type mounts struct {
	vfs.FS
	data    string
	mounted bool
}

type onDevice struct {
	vfs.FileInfo
	stat syscall.Stat_t
}

func (d onDevice) Sys() any { return &d.stat }

func (m mounts) Stat(path string) (vfs.FileInfo, error) {
	dir, above := strings.CutSuffix(path, "/..")
	info, err := m.FS.Stat(strings.TrimSuffix(dir, "/.."))
	if err != nil || !strings.HasPrefix(path, m.data) || !above && path != m.data {
		return info, err
	}
	stat := syscall.Stat_t{Dev: 1, Ino: 2, Ctim: syscall.NsecToTimespec(time.Now().UnixNano())}
	if m.mounted && !above {
		stat.Dev = 2
	}
	return onDevice{info, stat}, nil
}

// withMounts has each side's disk mounted at its next start, or not, as the result says then.
func withMounts(r *rig) *[2]bool {
	mounted := &[2]bool{true, true}
	r.tweak = func(o *node.Options) { o.FS = mounts{o.FS, o.Data, mounted[o.Side]} }
	return mounted
}

// One slip: a side is restored while its peer runs on a bare mount point.
func TestBugO9ARestoredSideWaitsForADiskThatIsNotMounted(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for restored := range 2 {
		for _, then := range []string{"its disk", "a new disk", "resume"} {
			t.Run(fmt.Sprint("side ", restored, " is restored, and then comes ", then), func(t *testing.T) {
				story(t, func(r *rig) {
					other, mounted := 1-restored, withMounts(r)
					r.pair()
					saveDraft(r, "kept")
					saveDraft(r, "deleted")
					backup := r.image(restored, 100)
					deleteDraft(r, "deleted")
					saveDraft(r, "late")
					r.stop(other)
					right := r.image(other, 100)
					r.restore(restored, backup)
					r.start(restored)
					mounted[other] = false
					r.restore(other, vfs.NewCrashableMem())
					for range 2 { // the witness must not forget at the first start
						r.restart(other, r.sides[other].disk)
						time.Sleep(bound)
						for _, s := range r.sides {
							r.await("the refusal", func() bool { return errors.Is(s.Status().Trouble, protocol.ErrUnmounted) })
						}
					}
					r.must(r.send(restored, "u0", "meanwhile", 100))

					want, gaps := []string{"deleted", "kept", "meanwhile"}, 1
					switch mounted[other] = then != "resume"; then {
					case "its disk":
						putBack(r, other, right)
						want, gaps = []string{"kept", "late", "meanwhile"}, 0
					case "a new disk":
						putBack(r, other, vfs.NewCrashableMem())
					case "resume":
						r.await("the override", func() bool { return r.sides[restored].Resume() == nil })
						r.awaitLink()
						r.settle()
					}
					expectDrafts(r, "in the end", want...)
					expectGaps(r, "in the end", gaps)
				})
			})
		}
	}
}

func TestASoundPeerRefillsAFolderThatHasNoDiskOfItsOwn(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		mounted := withMounts(r)
		r.pair()
		saveDraft(r, "kept")
		mounted[b] = false
		putBack(r, b, vfs.NewCrashableMem())
		expectDrafts(r, "after the rebuild", "kept")
	})
}
