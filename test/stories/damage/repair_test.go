package damage_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/repair"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// loseEntry deletes a line of a view behind a side's back.
func loseEntry(r *rig.Rig, side int, account string) {
	r.Stop(side)
	db, err := meta.Open(meta.Options{FS: r.Sides[side].FS, Dir: "/data/meta"}, meta.Plain)
	r.Must(err)
	it, err := db.NewIter(meta.Span{})
	r.Must(err)
	it.SeekGE(append([]byte("a"+account), 0, ledger.EntryKey))
	r.Must(errors.Join(errors.Join(db.Delete(it.Key()), db.Sync()), it.Close(), db.Close()))
	r.Restart(side, r.Sides[side].FS)
	r.Settle()
}

func TestVerifyFindsAndRepairsDamage(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		verify := func(want repair.Findings) {
			t.Helper()
			if found, err := r.Sides[b].Verify(r.T.Context()); err != nil || found != want {
				t.Errorf("found %+v (%v), not %+v", found, err, want)
			}
		}
		rig.Stock(r)
		verify(repair.Findings{Accounts: 2})
		for home := range 2 {
			r.DamageBody(b, rig.AccountAt(home), "old 0")
			loseEntry(r, b, rig.AccountAt(home))
			verify(repair.Findings{Accounts: 2, RepairedFolders: 1, RepairedBodies: 1})
			r.Converge()
			verify(repair.Findings{Accounts: 2})
		}

		r.Wire.Cut()
		time.Sleep(rig.Bound)
		r.DamageBody(b, "u0", "old 1")
		verify(repair.Findings{Skipped: 2, LostBodies: 1})
		if err := r.Read(b, "u0"); !errors.Is(err, backend.ErrUnavailable) {
			t.Errorf("reading a damaged body gave %v", err)
		}
		r.Wire.Repair()
		r.Await("the body to be repaired", func() bool { return r.Sides[b].Status().RepairedBodies == 2 })
		r.Converge()

		r.Stop(b)
		if _, err := r.Sides[b].Verify(r.T.Context()); err == nil {
			t.Error("a closed server was verified")
		}
	})
}

func TestResume(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 0
		rig.Stock(r)
		if err := r.Sides[b].Resume(); !errors.Is(err, replica.ErrLinked) {
			t.Errorf("resuming while linked gave %v", err)
		}
		backup := r.Image(b, 0)
		r.Must(r.Send(b, "u0", "after the backup", 100))
		r.Must(r.Read(b, "u0"))
		r.Wire.Cut()
		r.Restore(b, backup)
		r.Start(b)
		if err := r.Read(b, "u0"); !errors.Is(err, backend.ErrUnavailable) {
			t.Fatalf("reading an old disk gave %v", err)
		}

		r.Must(r.Sides[b].Resume())
		r.Must(r.Send(b, "u0", "large", 100<<10))
		r.Must(r.Send(b, "u0", "after the override", 100))
		v, err := r.Look(b, "u0")
		if before := r.Views["u0"][0]; err != nil || len(v.Listed) != 4 || v.Validity <= before.Validity {
			t.Errorf("it shows %+v (%v), after %+v", v.Status, err, before.Status)
		}
		r.Must(r.Mark(b, "u0", "large", mailbox.Deleted))
		r.AwaitSpace(b)

		r.Wire.Repair() // the peer was not gone after all
		r.Admit(a)
		r.Views = map[string][]rig.View{}
		r.Converge()
	})
}

// Each override jumps, so the second leaves UIDVALIDITY ahead of all that the clock and an empty disk could give.
func TestAnOverrideStartsAboveWhatTheWitnessHasSeen(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.Cut()
		var shown uint32
		override := func(disk *vfs.MemFS) {
			r.Must(r.Send(b, "u0", fmt.Sprint("after ", shown), 100))
			r.Restore(b, disk)
			r.Start(b)
			r.Must(r.Sides[b].Resume())
			v, err := r.Look(b, "u0")
			if err != nil || v.Validity <= shown {
				t.Fatalf("it shows UIDVALIDITY %d after %d (%v)", v.Validity, shown, err)
			}
			shown = v.Validity
		}
		override(r.Image(b, 0))
		override(r.Image(b, 0))
		override(vfs.NewCrashableMem())
	})
}

func TestASoundSideCollectsWhileItsPeerIsHalfRebuilt(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 0
		rig.Stock(r)
		r.Must(r.Send(a, "u0", "large", 100<<10))
		r.Restore(b, vfs.NewCrashableMem())
		cure := r.Stall(time.Hour, rig.Bodies)
		r.Start(b)
		r.Await("the rebuild", func() bool { return r.Sides[a].Status().Rebuilding })
		r.Wire.Cut()
		r.Must(r.Mark(a, "u0", "large", mailbox.Deleted))
		r.AwaitSpace(a)
		cure()
		r.Wire.Repair()
		r.Converge()
	})
}

func TestADiskThatTurnsUpLateBringsNoDeletedMailBack(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const window = 20 * time.Second
		r.Tweak = func(o *node.Options) { o.RetryWindow = window }
		rig.Stock(r)
		time.Sleep(2 * window)
		r.Wire.Cut()
		r.Must(r.Send(b, "u0", "retried", 100))
		r.Must(r.Send(b, "u0", "only here", 100))
		lost := r.Image(b, 0)
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		r.Wire.Repair()
		r.Settle()
		r.Must(r.Send(a, "u0", "retried", 0))
		r.Must(r.Mark(a, "u0", "retried", mailbox.Deleted))
		time.Sleep(2 * window)
		r.Restore(b, lost)
		r.Start(b)
		r.Converge()
	})
}

// While the sides are apart, the peer may be a new machine, to which a retry is new mail.
func TestNoTombstoneExpiresWhileApart(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const window = 20 * time.Second
		r.Tweak = func(o *node.Options) { o.RetryWindow = window }
		rig.Stock(r)
		r.Must(r.Send(a, "u0", "retried", 100))
		r.Must(r.Mark(a, "u0", "retried", mailbox.Deleted))
		r.Settle()
		r.Wire.Cut()
		r.Restart(b, vfs.NewCrashableMem())
		r.Must(r.Send(b, "u0", "retried", 0))
		time.Sleep(2 * window)
		r.Wire.Repair()
		r.Converge()
	})
}

// The backup is full of mail that has since been deleted, to make room for what it lacks.
func TestAnOldDiskThatIsFullIsRebuilt(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Fill(r)
		backup := r.Image(b, 0)
		rig.Together(func(account string) { r.Must(r.Mark(a, account, "filling", mailbox.Deleted)) })
		r.Restore(b, backup)
		r.Must(r.Send(a, "u0", "new", 40<<10))
		r.Start(b)
		r.Converge()
	})
}

// The clients that wait for the peer to vouch for the disk must then wait for the link too.
func TestAMissingWitnessShowsNothingStale(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.Limit(1 << 20)
		r.Wire.Cut()
		r.Stop(b)
		r.Must(r.Sides[b].FS.RemoveAll("/state"))
		r.Restart(b, r.Sides[b].FS)
		time.AfterFunc(2*rig.Bound, r.Wire.Repair)
		rig.Together(func(account string) {
			r.Must(r.Send(a, account, "new at a", 100))
			r.Must(r.Send(b, account, "new at b", 100))
			r.Must(r.Read(a, account))
			if v, err := r.Look(b, account); err != nil || len(v.Listed) != 4 {
				t.Errorf("it shows %+v (%v)", v.Status, err)
			}
		})
		r.Converge()
		if r.Renumberings() > 0 {
			t.Error("mail was renumbered")
		}
	})
}

// A whole machine that is put back, witness and all, is found out by its peer.
func TestARolledBackMachine(t *testing.T) {
	t.Parallel()
	for _, apart := range []bool{false, true} {
		rig.Story(t, func(r *rig.Rig) {
			rig.Stock(r)
			snapshot := r.Image(b, 100)
			rig.Together(func(account string) {
				r.Must(r.Send(b, account, "after the snapshot", 100))
				r.Must(r.Mark(b, account, "old 0", mailbox.Deleted))
			})
			if apart {
				r.Wire.Cut()
			}
			r.Restart(b, snapshot)
			rig.Together(func(account string) {
				r.Must(r.Send(b, account, "after the rollback", 100))
				r.Must(r.Read(b, account))
			})
			r.Wire.Repair()
			if apart {
				r.Admit(a)
			}
			r.Converge()
		})
	}
}

// Under load a message's body can come just after its record. That is no reason to distrust a disk.
func TestVerifyDoesNotTakeABodyThatHasYetToCrossForDamage(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Letters("u0", 3, 100)
		r.Unsend()
		before := r.Sides[a].Status().Bodies.Bytes
		if found, err := r.Sides[a].Verify(r.T.Context()); err != nil || found != (repair.Findings{Accounts: 1}) {
			t.Errorf("found %+v (%v)", found, err)
		}
		if r.Sides[a].Status().Bodies.Bytes <= before {
			t.Error("the bodies were not fetched")
		}
	})
}

// Bug G9. Each repair goes to the end of the file that the scrub is in.
func TestAScrubDoesNotChaseItsOwnRepairs(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const messages = 5
		r.Pair()
		r.Part()
		for i := range messages {
			r.Must(r.Send(a, "u0", fmt.Sprint("m", i), 100))
		}
		r.Rejoin()
		r.Settle()
		r.FailReads(b, errorfs.OpFileReadAt, func() bool { return true })
		ctx, cancel := context.WithTimeout(r.T.Context(), time.Minute)
		defer cancel()
		if found, err := r.Sides[b].Verify(ctx); err != nil || found.RepairedBodies > 0 || found.AwaitedBodies == 0 {
			r.T.Errorf("it found %+v, with error %v", found, err)
		}
		r.Fault.Store(nil)
		time.Sleep(rig.Bound) // for the repair of the last that it has tested
		r.ConvergeWithin(0)
	})
}
