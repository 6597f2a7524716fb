package rebuild_test

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/rig"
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
func withMounts(r *rig.Rig) *[2]bool {
	mounted := &[2]bool{true, true}
	r.Tweak = func(o *node.Options) { o.FS = mounts{o.FS, o.Data, mounted[o.Side]} }
	return mounted
}

// Bug O9. One slip: a side is restored while its peer runs on a bare mount point.
func TestARestoredSideWaitsForADiskThatIsNotMounted(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for restored := range 2 {
		for _, then := range []string{"its disk", "a new disk", "resume"} {
			t.Run(fmt.Sprint("side ", restored, " is restored, and then comes ", then), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					other, mounted := 1-restored, withMounts(r)
					r.Pair()
					rig.SaveDraft(r, "kept")
					rig.SaveDraft(r, "deleted")
					backup := r.Image(restored, 100)
					deleteDraft(r, "deleted")
					rig.SaveDraft(r, "late")
					r.Stop(other)
					right := r.Image(other, 100)
					r.Restore(restored, backup)
					r.Start(restored)
					mounted[other] = false
					r.Restore(other, vfs.NewCrashableMem())
					for range 2 { // the witness must not forget at the first start
						r.Restart(other, r.Sides[other].FS)
						time.Sleep(rig.Bound)
						for _, s := range r.Sides {
							r.Await("the refusal", func() bool { return errors.Is(s.Status().Trouble, protocol.ErrUnmounted) })
						}
					}
					r.Must(r.Send(restored, "u0", "meanwhile", 100))

					want, gaps := []string{"deleted", "kept", "meanwhile"}, 1
					switch mounted[other] = then != "resume"; then {
					case "its disk":
						rig.PutBack(r, other, right)
						want, gaps = []string{"kept", "late", "meanwhile"}, 0
					case "a new disk":
						rig.PutBack(r, other, vfs.NewCrashableMem())
					case "resume":
						r.Await("the override", func() bool { return r.Sides[restored].Resume() == nil })
						r.AwaitLink()
						r.Settle()
					}
					rig.ExpectDrafts(r, "in the end", want...)
					rig.ExpectGaps(r, "in the end", gaps)
				})
			})
		}
	}
}

func TestASoundPeerRefillsAFolderThatHasNoDiskOfItsOwn(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		mounted := withMounts(r)
		r.Pair()
		rig.SaveDraft(r, "kept")
		mounted[b] = false
		rig.PutBack(r, b, vfs.NewCrashableMem())
		rig.ExpectDrafts(r, "after the rebuild", "kept")
	})
}

// Bug O1. While a's new disk is being rebuilt, b has the only copy of every account that it has yet to resupply, and none of that is in its log.
// If b then starts once without its disk, or is replaced, the sides salvage what a has, and that ends the rebuild. When b's disk comes
// back, whole, it counts as merely old: it hands over its log, and is emptied. A machine that has been replaced says that it has handed
// over all that it held. No loss is known.

const rebuiltAccounts = 1000

// interruptRebuild stops b a second into the rebuild of a's disk, and returns b's machine as it is then.
func interruptRebuild(r *rig.Rig) *vfs.MemFS {
	r.Pair()
	for i := range rebuiltAccounts {
		r.Must(r.Send(b, fmt.Sprint("m", i), fmt.Sprint(i), 1000))
	}
	r.Settle()
	r.Wire.Limit(128 << 10)
	r.Restore(a, vfs.NewCrashableMem())
	r.Start(a)
	r.AwaitLink()
	time.Sleep(time.Second)
	r.Stop(b)
	r.Wire.Limit(0)
	return r.Image(b, 100)
}

func countMail(r *rig.Rig, side int) (n int) {
	for i := range rebuiltAccounts {
		n += len(r.ReadWhatIsLeft(side, fmt.Sprint("m", i)).Listed)
	}
	return n
}

// Bug O1.
func TestAStartWithoutItsDiskDuringThePeersRebuildCostsNoMail(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, unmounted := range map[string]bool{"control: b is only restarted": false, "b starts once on the bare mount point": true} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				machine := interruptRebuild(r)
				if unmounted {
					r.Restore(b, vfs.NewCrashableMem())
					r.Start(b)
					time.Sleep(time.Minute)
				}
				r.Restore(b, machine)
				r.Start(b)
				r.Settle()
				time.Sleep(2 * time.Minute)
				if n, s := countMail(r, b), r.Sides[b].Status(); n < rebuiltAccounts {
					t.Errorf("b's disk came back with all %d messages, and %d are left, with %d bytes of bodies. It knows of the losses %+v",
						rebuiltAccounts, n, s.Bodies.Bytes, s.Losses)
				}
			})
		})
	}
}

// Bug O1.
func TestAMachineThatWasReplacedDuringThePeersRebuildHandsOverItsMail(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		machine := interruptRebuild(r)
		time.Sleep(rig.Bound)
		r.Must(r.Sides[a].Resume())
		r.Restart(b, vfs.NewCrashableMem())
		r.Settle()

		r.Restart(b, machine)
		time.Sleep(2 * time.Minute)
		s := r.Sides[b].Status()
		if done := r.Sides[b].Replaced() && s.Backlog.Changes+s.Backlog.Messages == 0; done {
			if n := countMail(r, a); n < rebuiltAccounts {
				t.Errorf("the replaced machine has nothing left to hand over, and may be switched off, but side a has %d of its %d messages", n, rebuiltAccounts)
			}
		}
	})
}
