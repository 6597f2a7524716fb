package rebuild_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug CW1. Until the disk's record says that the rebuild has ended, an account with no records may be one that has yet to come.
func TestANewDiskIsCurrentOnlyOnceItKnowsThatItHasEveryAccount(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		cure := r.Stall(100*time.Millisecond, rig.Metadata)
		r.Await("the new disk to be current", func() bool { return r.Sides[b].Status().Current })
		r.Wire.Cut()
		disk := r.Image(b, 0)
		cure()
		r.Restart(b, disk)
		time.Sleep(rig.Bound)
		r.Promptly("a STATUS of an account with no mail", func() error { return r.Status(b, "newcomer") })
	})
}

// Bug CW1.
func TestANewDiskThatIsCurrentTakesRetriesAloneThoughItLacksBodies(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(a, "ann", "small", 10))
		r.Must(r.Send(a, "ann", "large", 1<<20))
		r.Settle()
		r.Restore(b, vfs.NewCrashableMem())
		r.Wire.Limit(64 << 10)
		r.Start(b)
		r.Await("the new disk to be current", func() bool { return r.Sides[b].Status().Current })
		r.Part()
		if r.Sides[b].Status().Backlog.Refilling == 0 {
			t.Fatal("the story needs a body that has not crossed")
		}
		r.Promptly("a retry", func() error { return r.Send(b, "ann", "small", 10) })
		r.RejoinAtFullSpeed()
		r.Converge()
	})
}
