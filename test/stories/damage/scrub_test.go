package damage_test

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// Bug G11. At its least pace the scrub takes 8 ms for an account, so these would take it over 6 s.
func TestTheScrubEndsOnceInEachInterval(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const accounts, interval = 800, 4 * time.Second
		r.Pair()
		for i := range accounts {
			r.Must(r.Send(a, fmt.Sprint("u", i), fmt.Sprint("m", i), 100))
		}
		r.Settle()
		r.Tweak = func(o *node.Options) { o.ScrubInterval = interval }
		r.Restore(b, vfs.NewCrashableMem()) // whose first scrub is planned with that interval
		r.Start(b)
		r.Settle()
		time.Sleep(2 * interval)
		const looks = 40
		midway := 0
		for range looks {
			time.Sleep(2 * interval / looks)
			s := r.Sides[b].Scrubs()
			if age := time.Since(time.Unix(s.LastWhole, 0)); age > interval+time.Second { // it is rounded down
				r.T.Fatalf("the last whole pass is %v old", age)
			}
			if s.Background.Running && s.Background.Done > 0 && s.Background.Done < 1 {
				midway++
			}
		}
		if midway < looks/2 {
			r.T.Errorf("it was under way at only %d of %d looks, so it is faster than it need be", midway, looks)
		}
	})
}

func TestVerifyGoesOnAfterAnInterruptionAndAPowerCut(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const files, run = 6, 77
		r.Pair()
		for i := range files {
			r.Must(r.Send(a, "u0", fmt.Sprint("m", i), 100))
			r.Settle()
			r.Restart(b, r.Image(b, 0)) // each start has a file of its own
			r.Settle()
		}
		var reads atomic.Int64
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, rig.Bodies) {
				reads.Add(1)
				time.Sleep(time.Second)
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(r.T.Context(), 900*time.Millisecond)
		defer cancel()
		if _, err := r.Sides[b].VerifyRun(ctx, run); err == nil {
			r.T.Fatal("it was not interrupted")
		}
		r.Restart(b, r.Image(b, 0))
		r.Settle()
		if s := r.Sides[b].Scrubs(); s.LastWhole != 0 || s.Verify.Run != run || s.Verify.Done <= 0 || s.Verify.Done >= 1 {
			r.T.Fatalf("the status is %+v", s)
		}
		readsOf := func(run int64) int64 {
			reads.Store(0)
			found, err := r.Sides[b].VerifyRun(r.T.Context(), run)
			if s := r.Sides[b].Scrubs(); err != nil || found.Accounts != 1 || s.LastWhole == 0 || s.Verify.Done != 1 {
				r.T.Errorf("it found %+v, with error %v and status %+v", found, err, s)
			}
			return reads.Load()
		}
		if rest, all := readsOf(run), readsOf(run+1); rest != all-1 || all < files {
			r.T.Errorf("with one file done, it read %d more, and a new one read %d", rest, all)
		}
		r.Fault.Store(nil)
		r.ConvergeApart()
	})
}
