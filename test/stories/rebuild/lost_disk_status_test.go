package rebuild_test

import (
	"cmp"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/ops/status"
)

func lossIsCritical(r *rig.Rig) bool {
	side := func(i int) status.Side { return status.NewMonitor(r.Sides[i].Node, "").Side(false) }
	p := status.Judge("", [2]status.Side{side(a), side(b)})
	return strings.HasPrefix(p.Headline(), "CRITICAL: acknowledged changes may be lost")
}

// loseWithPower starts side b on the next disk, with the witness that a crash has left.
func loseWithPower(r *rig.Rig, crashed, next *vfs.MemFS) {
	r.Wire.Cut()
	r.Stop(b)
	r.Sides[b] = &rig.Server{FS: crashed}
	r.Restore(b, next)
	r.Start(b)
}

// Bug RB8. Bug SF3.
func TestALostDiskIsCriticalJustIfItHadAcknowledgedChangesOfItsOwn(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		lost bool
		// before returns the disk that takes the lost one's place, or nil for an empty one.
		before func(r *rig.Rig) *vfs.MemFS
	}{
		"mail, apart": {true, func(r *rig.Rig) *vfs.MemFS { r.DeliverApart(b, "u0", 3); return nil }},
		"only a deletion, apart": {true, func(r *rig.Rig) *vfs.MemFS {
			r.Part()
			r.DeleteUnread(b, "u0", "first")
			return nil
		}},
		"mail, while the peer lags": {true, func(r *rig.Rig) *vfs.MemFS {
			r.Wire.HoldUpAllButSignals(b, time.Second)
			r.Must(r.Send(b, "u0", "late", 100))
			return nil
		}},
		"mail since the backup": {true, func(r *rig.Rig) *vfs.MemFS {
			r.DeliverApart(b, "u0", 3)
			backup := r.Image(b, 100)
			r.Must(r.Send(b, "u0", "later", 100))
			r.Restart(b, r.Image(b, 100))
			return backup
		}},
		"mail that the backup has, and a restart": {false, func(r *rig.Rig) *vfs.MemFS {
			r.DeliverApart(b, "u0", 3)
			backup := r.Image(b, 100)
			r.Restart(b, r.Image(b, 100))
			time.Sleep(5 * time.Second)
			return backup
		}},
		"mail and a deletion, linked": {false, func(r *rig.Rig) *vfs.MemFS {
			r.Must(r.Send(b, "newcomer", "second", 100))
			r.DeleteUnread(b, "u0", "first")
			return nil
		}},
		"only looks, apart": {false, func(r *rig.Rig) *vfs.MemFS {
			r.Part()
			rig.RunCommands(r, b, "u0", `LIST "" *`, "STATUS INBOX (UIDNEXT)", "SELECT INBOX", "FETCH 1 (BODY.PEEK[])", "EXPUNGE", "CLOSE")
			return nil
		}},
		"mail that has just crossed": {false, func(r *rig.Rig) *vfs.MemFS {
			r.DeliverApart(b, "u0", 3)
			r.Rejoin()
			r.Await("the queue is empty", func() bool { q := r.Sides[b].Status().Backlog; return q.Changes+q.Messages == 0 })
			time.Sleep(time.Millisecond)
			return nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				r.Must(r.Send(a, "u0", "first", 100))
				r.Settle()
				next := c.before(r)
				loseWithPower(r, r.Image(b, 0), cmp.Or(next, vfs.NewCrashableMem()))
				r.Rejoin()
				r.Settle()
				if got := lossIsCritical(r); got != c.lost {
					t.Fatalf("status calls it a loss: %v", got)
				}
				if found := must.Get(r.Sides[b].Verify(r.T.Context()))(t); found.LostDisk.Any() != c.lost {
					t.Errorf("verify finds %+v", found)
				}
				must.Get(r.Sides[b].Acknowledge(r.T.Context(), "", false))(t)
				if lossIsCritical(r) {
					t.Error("it is still critical once it is acknowledged")
				}
			})
		})
	}
}

// A busy side always has something on its way to the peer.
func TestAnOldOutageRaisesNoAlarmWhenABusySideLosesItsDisk(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.DeliverApart(b, "u0", 3)
		r.Wire.SetRoundTrip(40 * time.Millisecond)
		stop := r.Every(10*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { _ = r.Send(b, fmt.Sprint("u", i%20), fmt.Sprint("m", i), 100) }) // the last are cut short
		})
		r.Rejoin()
		time.Sleep(15 * time.Second)
		witnessed := r.Image(b, 100)
		stop()
		loseWithPower(r, witnessed, vfs.NewCrashableMem())
		if lost := r.Sides[b].LostDisk(); lost.Any() {
			t.Errorf("side b says that %s", lost.Describe())
		}
	})
}
