package durability_test

import (
	"context"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/removal"
)

// Bug KN10.
func TestAServerStartsOnADiskThatIsKeptFull(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := rig.Fillable(r)
		time.Sleep(10 * time.Second)
		disk.SetFull(true)
		r.Stop(b)
		r.Tweak = func(o *node.Options) { o.FS = disk }
		r.Start(b)
		r.AwaitLink()
		r.Promptly("a read", func() error { return r.Read(b, "u0") })
		refuses(r, "a delivery", r.Send(b, "u0", "deferred", 100))
		disk.SetFull(false)
		r.Converge()
	})
}

// Bug DS1.
func TestAServerStartsAgainAndAgainOnADiskThatIsKeptFull(t *testing.T) {
	t.Parallel()
	const starts = 6
	for _, scripts := range []int{0, 16} { // which the first start must flush
		rig.Story(t, func(r *rig.Rig) {
			disk := rig.Fillable(r)
			for i := range starts {
				r.Must(r.Send(b, "u0", fmt.Sprint("unwanted ", i), 100))
			}
			for n := range scripts {
				r.Must(r.Sides[b].PutScript(r.T.Context(), "u0", fmt.Sprint(n), "# "+strings.Repeat("x", 60<<10)))
			}
			time.Sleep(10 * time.Second)
			disk.SetFull(true)
			r.Tweak = func(o *node.Options) { o.FS = disk }
			for i := range starts {
				r.Stop(b)
				r.Start(b)
				r.AwaitLink()
				r.Promptly("a read", func() error { return r.Read(b, "u0") })
				r.Promptly("a deletion", func() error { return r.Mark(b, "u0", fmt.Sprint("unwanted ", i), mailbox.Deleted) })
			}
			disk.SetFull(false)
			r.Converge()
		})
	}
}

// Bug EB5.
func TestALoneSideWithALargeBacklogServesAfterRestartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := rig.Fillable(r)
		r.DeliverApart(b, "u0", 4)
		for n := range 20 { // more than a borrowed file of the outbox has room for
			r.Must(r.Sides[b].PutScript(r.T.Context(), "u0", fmt.Sprint(n), "# "+strings.Repeat("x", 60<<10)))
		}
		time.Sleep(10 * time.Second)
		disk.SetFull(true)
		r.Tweak = func(o *node.Options) { o.FS = disk }
		for i := range 3 {
			r.Stop(b)
			r.Start(b)
			time.Sleep(10 * time.Second)
			r.Promptly("a read", func() error { return r.Read(b, "u0") })
			r.Promptly("a deletion", func() error { return r.Mark(b, "u0", fmt.Sprint("kept ", i), mailbox.Deleted) })
		}
		r.Stop(b)
		disk.SetFull(false)
		r.Must(disk.RemoveAll("/data/meta")) // so that only the outbox has those changes
		r.MarkDamaged(disk)
		r.Start(b)
		r.Rejoin()
		r.Converge()
	})
}

// Bug SF2. A SELECT that numbers thousands of messages writes as much as these scripts do.
func TestASecondStartOnAFullDiskHasRoomForALargeFlush(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := rig.Fillable(r)
		r.Tweak = func(o *node.Options) { o.FS = disk }
		for run := range 2 {
			for n := range 10 {
				r.Must(r.Sides[b].PutScript(r.T.Context(), "u0", fmt.Sprint(run, n), "# "+strings.Repeat("x", 60<<10)))
			}
			time.Sleep(10 * time.Second)
			disk.SetFull(true)
			r.Stop(b)
			r.Start(b)
			r.AwaitLink()
			r.Promptly("a read", func() error { return r.Read(b, "u0") })
		}
		disk.SetFull(false)
		r.Converge()
	})
}

// oneErased is a register whose notes are not kept.
type oneErased struct {
	removal.Register
	record auth.Removed
}

func (r oneErased) Removed() []auth.Removed                { return []auth.Removed{r.record} }
func (oneErased) Renamed() []auth.Removed                  { return nil }
func (oneErased) Note(context.Context, auth.Removed) error { return nil }

// Bug SS1.
func TestAnErasureDoesNotWaitForACatchUpThatWaitsForRoom(t *testing.T) {
	t.Parallel()
	for home := range 2 {
		rig.Story(t, func(r *rig.Rig) {
			rig.Fill(r)
			r.Part()
			r.Must(r.Send(a, "other", "stuck", 100))
			r.Wire.Repair()
			r.Await("the records to cross", func() bool { return r.Sides[home].Status().Current })
			key := rig.AccountAt(home)
			register := oneErased{record: auth.Removed{Name: key, Key: key, At: time.Now(), Erased: true}}
			log := slog.New(slog.DiscardHandler)
			removal.NewKeeper(r.Sides[1-home].Node, register, time.Hour, log)
			r.Must(removal.NewKeeper(r.Sides[home].Node, register, time.Hour, log).Pass(r.T.Context()))
			r.Await("the catch-up", func() bool { return r.Sides[b].Status().CaughtUp })
		})
	}
}

// Bug ST9.
func TestAFullSideMovesToTrashWhatItHadNoRoomFor(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"MOVE 1:* Trash", "COPY 1:* Trash", "RENAME INBOX Old"} {
		rig.Story(t, func(r *rig.Rig) {
			rig.Fill(r)
			r.Must(r.Send(a, "u0", "one more", 100))
			rig.RunCommands(r, b, "u0", "SELECT "+mailbox.Inbox, command)
			refuses(r, "a delivery", r.Send(b, "u0", "deferred", 100))
		})
	}
}

// Bug DS7.
func TestAFullSideCallsNothingLostThatItOnlyHasNoRoomToRepair(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := rig.Fillable(r)
		r.Must(r.Send(b, "u0", "rots", 1000))
		r.Settle()
		r.DamageBody(b, "u0", "rots")
		disk.SetFull(true)
		r.Await("the side to be full", func() bool { return r.Sides[b].Status().Bodies.Full })
		if found, err := r.Sides[b].Verify(r.T.Context()); err != nil || found.LostBodies != 0 || found.UnrepairedBodies != 1 {
			r.T.Errorf("with no room: %+v, %v", found, err)
		}
		disk.SetFull(false)
		r.AwaitLosses(b, 0, 0)
		r.Converge()
	})
}
