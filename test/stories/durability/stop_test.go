package durability_test

import (
	"fmt"
	"log/slog"
	"runtime/debug"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// Bug K12. A planned stop gives the rounds half a second, and waits for no body. So a large message that has just got its 250 is listed on
// the peer without its bytes. That side hides it for as long as the other is stopped, and it comes back under a new UID, although
// docs/runbook/upgrade.md and docs/configuration.md say that stopping one side renumbers nothing.
func TestAPlannedStopHidesAndRenumbersNoMail(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		name  string
		after time.Duration
	}{{"control: ten seconds after the delivery", 10 * time.Second}, {"just after the delivery", 0}} {
		t.Run(c.name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.Wire.Limit(100_000_000 / 8)
				r.Must(r.Send(a, "u0", "photos", 20<<20))
				time.Sleep(c.after)
				r.Must(r.Current(b, "u0"))
				r.Stop(a)
				time.Sleep(rig.Bound)
				if v := r.ReadWhatIsLeft(b, "u0"); len(v.Listed) != 3 {
					t.Errorf("while a is stopped, b shows %d messages of 3", len(v.Listed))
				}
				r.Restart(a, r.Sides[a].FS)
				r.ConvergeWithin(0)
			})
		})
	}
}

// Bug K12.
func TestAStopInACatchUpHandsOverNewMailAndNoBacklog(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		r.Must(r.Send(a, "old", "backlog", 40<<20))
		r.Wire.Limit(1 << 20)
		r.Rejoin()
		time.Sleep(time.Second)
		r.Must(r.Send(a, "u0", "photos", 3<<20))
		r.Must(r.Current(b, "u0"))
		began := time.Now()
		if r.Stop(a); time.Since(began) > 10*time.Second {
			t.Errorf("the stop took %v", time.Since(began))
		}
		time.Sleep(rig.Bound)
		if v := r.ReadWhatIsLeft(b, "u0"); len(v.Listed) != 3 {
			t.Errorf("while a is stopped, b shows %d messages of 3", len(v.Listed))
		}
	})
}

// expectHandedOver stops a, which has just taken a third message for u0.
func expectHandedOver(r *rig.Rig) {
	r.T.Helper()
	r.Stop(a)
	time.Sleep(rig.Bound)
	if v := r.ReadWhatIsLeft(b, "u0"); len(v.Listed) != 3 {
		r.T.Errorf("while a is stopped, b shows %d messages of 3", len(v.Listed))
	}
}

// Bug K12.
func TestAStopHandsOverWhatWasCrossingWhenTheLinkWasReset(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.Limit(1 << 20)
		r.Must(r.Send(a, "u0", "photos", 6<<20))
		r.Must(r.Current(b, "u0"))
		r.Part()
		r.Rejoin()
		expectHandedOver(r)
	})
}

// Bug K12. A disk that is nearly full is a likely reason for a planned stop.
func TestAStopHandsOverThoughAFlushWaitsForRoom(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Inject(func(side int, op errorfs.Op) error {
			if side == a && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".sst") {
				return syscall.ENOSPC
			}
			return nil
		})
		disk := r.Sides[a].FS
		r.Spoil(disk, slices.Max(r.Files(disk, "/data/meta/*.log")), rig.Harms["emptied"])
		go func() { _, _ = r.Sides[a].Verify(r.T.Context()) }() // which flushes it
		r.Await("a flush that waits", r.Sides[a].WaitsForRoom)
		r.Settle()
		r.Wire.Limit(1 << 20)
		r.Must(r.Send(a, "u0", "photos", 6<<20))
		r.Must(r.Current(b, "u0"))
		time.AfterFunc(rig.Bound, func() { r.Fault.Store(nil) }) // or Pebble would outlive the story
		expectHandedOver(r)
	})
}

// Bug O2.
func TestAStopJustAfterAStartSaysWhatItLeaves(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		for i := range 100 { // whose names fill blocks that nothing else has read
			r.Must(r.Send(a, fmt.Sprint(i, strings.Repeat("x", 200)), "only on a", 100))
		}
		r.Stop(a)
		var log strings.Builder
		r.Tweak = func(o *node.Options) { o.Log = slog.New(slog.NewTextHandler(&log, nil)) }
		r.Inject(func(side int, op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && strings.Contains(string(debug.Stack()), "countQueue") {
				time.Sleep(time.Second)
			}
			return nil
		})
		r.Restart(a, r.Sides[a].FS)
		if r.Stop(a); !strings.Contains(log.String(), "on this disk only") {
			t.Errorf("it has logged only this:\n%s", &log)
		}
	})
}

// Bug Z6. A guard for the fix of K12. It PASSES without any fix and with a right one, and fails if a stop waits for whatever mail
// the peer lacks. A backlog can't cross in that time, and the side's clients have been turned out already.
func TestAStopWaitsForNoBacklog(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		r.Must(r.Send(a, "u0", "large", 8<<20))
		r.Wire.Limit(256 << 10)
		r.Rejoin()
		time.Sleep(time.Second)
		r.Promptly("the stop", func() error { r.Stop(a); return nil })
	})
}
