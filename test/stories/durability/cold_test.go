package durability_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/volume"
)

const (
	coldAfter = 2 * time.Minute
	oldBytes  = letters*20_000 + body.Small
)

// stockCold leaves old mail on each side's cold volume, and one new message on its hot one.
func stockCold(r *rig.Rig, cold ...string) {
	r.Tweak = func(o *node.Options) {
		o.Volumes, o.Cold, o.ColdAfter, o.VolumeGrace = []string{"/one"}, cold, coldAfter, 10*time.Second
	}
	for _, s := range r.Sides {
		makeVolumes(r, s.FS)
	}
	r.Pair()
	ctx, stop := context.WithCancel(r.T.Context())
	var summarizers sync.WaitGroup
	defer summarizers.Wait()
	defer stop()
	for _, s := range r.Sides {
		summarizers.Go(func() { s.SummarizeArrivals(ctx, imap.SummarizeAll) }) // as a server does
	}
	for i := range letters {
		r.Must(r.Send(i%2, "u0", fmt.Sprint("Subject: old", i), 20_000))
	}
	r.Must(r.Send(rig.A, "u1", "large", body.Small+50_000))
	time.Sleep(2*coldAfter + time.Minute)
	r.Must(r.Send(rig.A, "u1", "new", 5000))
	r.Settle()
}

func makeVolumes(r *rig.Rig, fs vfs.FS) {
	r.Must(errors.Join(disk.MakeDir(fs, "/one"), disk.MakeDir(fs, "/two"), disk.MakeDir(fs, "/three")))
}

func wantApart(r *rig.Rig, when string) {
	r.T.Helper()
	hot, cold := volumeOf(r, rig.B, "/one").Stored, volumeOf(r, rig.B, "/two").Stored+volumeOf(r, rig.B, "/three").Stored
	if hot < 5000 || hot > 15_000 || cold < oldBytes {
		r.T.Errorf("%s, %d bytes are hot and %d cold", when, hot, cold)
	}
}

func TestNewMailFlagsAndListingsLeaveAColdVolumeAlone(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockCold(r, "/two")
		wantApart(r, "at first")
		r.RestartBoth()
		time.Sleep(30*time.Second + 100*time.Millisecond) // past the start's checks, and between two looks at the labels
		var calls atomic.Pointer[errorfs.Op]
		r.Inject(func(_ int, op errorfs.Op) error {
			if strings.HasPrefix(op.Path, "/two") {
				calls.Store(&op)
			}
			return nil
		})
		for side := range r.Sides {
			r.Must(r.Send(side, "u0", fmt.Sprint("newer", side), 5000))
			listing := rig.RunCommands(r, side, "u0", "SELECT INBOX", `STORE 1:* +FLAGS (\Seen)`).Answer("FETCH 1:* (ENVELOPE BODYSTRUCTURE RFC822.SIZE BODY.PEEK[HEADER.FIELDS (FROM SUBJECT)])")
			if strings.Count(listing, "BODYSTRUCTURE") < letters {
				t.Errorf("side %d lists %q", side, listing)
			}
		}
		if op := calls.Load(); op != nil {
			t.Errorf("the cold volume was asked for %+v", *op)
		}
	})
}

func TestARebuildKeepsOldAndNewMailApart(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockCold(r, "/two")
		empty := vfs.NewCrashableMem()
		makeVolumes(r, empty)
		r.Restart(rig.B, empty)
		awaitSafe(r)
		wantApart(r, "after a rebuild")
		r.Converge()
	})
}

func TestARebuildFromASideWithNoColdVolumeGoesByAge(t *testing.T) {
	rig.Long(t)
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(rig.A, "u0", "old", 100_000))
		r.Stop(rig.B)
		time.Sleep(time.Hour + time.Minute)
		r.Restart(rig.A, r.Sides[rig.A].FS) // for a new segment
		r.Must(r.Send(rig.A, "u0", "new", 5000))
		r.Tweak = func(o *node.Options) {
			if o.Side == mailbox.B {
				o.Volumes, o.Cold, o.ColdAfter = []string{"/one"}, []string{"/two"}, time.Hour
			}
		}
		empty := vfs.NewCrashableMem()
		makeVolumes(r, empty)
		r.Restart(rig.B, empty)
		awaitSafe(r)
		if hot, cold := volumeOf(r, rig.B, "/one").Stored, volumeOf(r, rig.B, "/two").Stored; hot < 5000 || hot > 15_000 || cold < 100_000 {
			t.Errorf("%d bytes are hot and %d cold", hot, cold)
		}
	})
}

func TestADeadColdVolumeIsRefilledOntoTheOther(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockCold(r, "/two")
		withOne := r.Tweak
		r.Tweak = func(o *node.Options) { withOne(o); o.Cold = []string{"/two", "/three"} }
		r.Restart(rig.B, r.Sides[rig.B].FS)
		unmount(r, rig.B)
		awaitState(r, rig.B, volume.Dead)
		awaitSafe(r)
		wantApart(r, "after a refill")
		r.ConvergeWithin(0)
	})
}

func TestNewMailGoesToAColdVolumeWhileNoHotOneTakesIt(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockCold(r, "/two")
		r.Must(r.Sides[rig.B].FS.Rename("/one", "/away"))
		r.Await("it is dead", func() bool { return volumeOf(r, rig.B, "/one").State == volume.Dead })
		r.Must(r.Send(rig.B, "u0", "later", 100))
		awaitSafe(r)
		r.ConvergeApart()
	})
}
