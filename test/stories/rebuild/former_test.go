package rebuild_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// seatBoth gives the pair its first record, and returns the next one, in which b's machine is former.
func seatBoth(r *rig.Rig) seating.Record {
	record := seating.Record{Pair: r.Sides[a].Disk().Pair, Term: 1}
	for side, s := range r.Sides {
		record.Seats[side].Machine = s.Disk().Machine
	}
	for _, s := range r.Sides {
		r.Must(s.Seating.Take(record))
	}
	record.Term, record.Former, record.Seats[b] = 2, []seating.Former{{Machine: record.Seats[b].Machine}}, seating.Seat{}
	return record
}

func TestARecordedFormerMachinesDeletionsGoToDeletedMail(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ recorded, keepsDeleted, quarantined bool }{
		"recorded":                {true, true, false},
		"no deleted mail is kept": {true, false, true},
		"a pair with no record":   {false, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				if !c.keepsDeleted {
					r.KeepDeleted = 0
				}
				r.Pair()
				r.Must(r.Send(a, "u0", "first", 100))
				r.Settle()
				var next seating.Record
				if c.recorded {
					next = seatBoth(r)
				}
				r.Part()
				r.DeleteUnread(b, "u0", "first")
				r.Stop(b)
				old := r.Sides[b].FS
				r.Restart(b, vfs.NewCrashableMem())
				if next.Seats[b].Machine = r.Sides[b].Disk().Machine; c.recorded {
					r.Must(r.Sides[a].Seating.Take(next))
					r.Must(r.Sides[b].Seating.Take(next))
				}
				r.Rejoin()
				r.Settle()

				r.Restart(b, old)
				r.Await("the hand-over", func() bool { return r.Sides[b].Replaced() && r.Sides[b].Status().Backlog.Changes == 0 })
				time.Sleep(rig.Bound)
				s := r.Sides[a].Status()
				if hasMail(r, a, "first") || len(s.Quarantines) > 0 != c.quarantined || c.keepsDeleted && s.Deleted.Messages != 1 {
					t.Errorf("side a has %v in quarantine, and %d deleted messages", s.Quarantines, s.Deleted.Messages)
				}
			})
		})
	}
}

func TestASuccessorThatIsSeatedOrRestoredNeedsNoJumpEither(t *testing.T) {
	t.Parallel()
	for _, successor := range []string{"seated by a record", "restored from a backup"} {
		t.Run(successor, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				var next seating.Record
				disk := vfs.NewCrashableMem()
				if successor == "seated by a record" {
					next = seatBoth(r)
				} else {
					disk = r.Image(b, 100)
					r.Must(disk.RemoveAll("/state"))
					r.Must(must.Get(disk.Create("/data/backup", vfs.WriteCategoryUnspecified))(r.T).Close())
				}
				r.Must(r.Send(b, "u0", "since the backup", 100))
				r.Must(retire(r, b))
				r.Must(r.Sides[a].DeclarePeerGone())
				r.Must(r.Send(a, "u0", "between the machines", 100))
				must.Get(r.Look(a, "u0"))(r.T)
				r.Restart(b, disk)
				if next.Seats[b].Machine = r.Sides[b].Disk().Machine; next.Term != 0 {
					r.Must(r.Sides[a].Seating.Take(next))
					r.Must(r.Sides[b].Seating.Take(next))
				}
				if r.ConvergeWithin(0); r.Sides[a].Disk().Harmful != 0 {
					r.T.Error("the UIDs have jumped")
				}
			})
		})
	}
}
