package damage_test

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Bug S1. A recovery from damaged metadata reads the outbox and every segment once, and takes any error in doing so for the end of the
// file or for a bad sector. One read that fails and would work a moment later therefore loses mail that only this side has:
// a body that was passed over gets no entry in the new index, is declared lost on both sides, and is then deleted by collection;
// frames of the outbox that were not read are dropped, and the outbox is renewed without them. A disk that has just
// failed a read of the metadata, which is what starts a recovery, is the one that is most likely to fail another.

// openUntilSound opens b's store until that succeeds, as `twinbox serve` and systemd do between them.
func openUntilSound(r *rig.Rig, disk vfs.FS) {
	o := nodetest.Options(r.T, mailbox.B, disk)
	var err error
	for range 4 {
		var s *store.Store
		if s, err = store.Open(store.Options{FS: disk, Dir: o.Data, Witness: o.Witness, Side: o.Side, Log: o.Log}); err == nil {
			r.Must(s.Close())
			return
		}
	}
	r.T.Fatal(err)
}

// Bug S1.
func TestARecoveryLosesNoMailToOneFailedRead(t *testing.T) {
	t.Parallel()
	for _, victim := range []string{"nothing", "a segment", "the outbox"} {
		t.Run("a read of "+victim+" fails", func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.Part()
				disk := r.Sides[b].FS
				old := r.Files(disk, "/data/bodies/*.seg")
				r.Restart(b, disk)
				for i := range 5 {
					r.Must(r.Send(b, rig.AccountAt(a), fmt.Sprint("only on b ", i), 200))
				}
				r.Restart(b, disk) // which puts that mail in a table, and in the outbox's base
				time.Sleep(2 * time.Second)
				r.Must(r.Send(b, rig.AccountAt(b), "the last", 200))
				r.Stop(b)
				for _, table := range r.Files(disk, "/data/meta/*.sst") {
					r.Spoil(disk, table, rig.FlipAt(10))
				}
				mark, err := disk.Create("/data/damage-found", vfs.WriteCategoryUnspecified) // as the next read of that block would
				r.Must(err)
				r.Must(mark.Close())

				var failed atomic.Bool
				openUntilSound(r, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
					segment := op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, rig.Bodies) && !slices.Contains(old, op.Path)
					base := op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(path.Base(op.Path), "base-")
					if (victim == "a segment" && segment || victim == "the outbox" && base) && !failed.Swap(true) {
						return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
					}
					return nil
				})))
				if victim != "nothing" && !failed.Load() {
					r.T.Fatal("no read failed")
				}

				r.Restart(b, disk)
				r.Wire.Repair()
				r.Settle()
				time.Sleep(time.Minute)
				if s := r.Sides[b].Status(); s.Losses.Lost > 0 {
					r.T.Errorf("%d bodies count as lost on both sides, though their file was sound; collection has since removed %d bytes", s.Losses.Lost, s.Bodies.Reclaimed)
				}
				r.Converge()
			})
		})
	}
}

// Bug S2. If the outbox's base is damaged as well as Pebble's log or manifest, a recovery never ends. The base holds the only frame with the
// disk's record, so the draft's position stays behind the outbox's last frame, and checkEnd calls the draft damaged in its turn.
// `twinbox serve` then restarts itself for ever with its ports closed, reads every stored message each time, and from the
// second round on has replaced meta-damaged, the original, with its own draft.
func TestARecoveryEndsThoughTheOutboxIsDamagedToo(t *testing.T) {
	t.Parallel()
	for name, patterns := range map[string][]string{
		"the manifest alone":         {"/data/meta/MANIFEST-*"},
		"the base alone":             {"/data/outbox/base-*"},
		"the manifest, and the base": {"/data/meta/MANIFEST-*", "/data/outbox/base-*"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				_, err := r.Sides[b].Verify(r.T.Context()) // which has the outbox renewed, as each scrub does
				r.Must(err)
				time.Sleep(2 * time.Second)
				r.Must(r.Mark(b, rig.AccountAt(b), "old", mailbox.Flagged))
				r.Settle() // so the peer has everything, and nothing can be lost
				r.Stop(b)
				disk := r.Sides[b].FS
				for _, pattern := range patterns {
					r.Spoil(disk, slices.Max(r.Files(disk, pattern)), rig.FlipAt(10))
				}

				o := nodetest.Options(r.T, mailbox.B, disk)
				for start := 1; ; start++ {
					s, err := store.Open(store.Options{FS: disk, Dir: o.Data, Witness: o.Witness, Side: o.Side, Log: o.Log})
					if !errors.Is(err, store.ErrDamaged) {
						r.Must(err)
						r.Must(s.Close())
						break
					} else if start == 10 {
						r.T.Fatalf("the server still restarts itself after %d recoveries: %v", start-1, err)
					}
				}
				r.Restart(b, disk)
				r.Converge()
			})
		})
	}
}

// Bug S3. A recovery lets the outbox overrule what it can read of the damaged metadata, even where the outbox is the older of the two.
// So if the outbox has lost frames (one flipped bit ends a file), damage anywhere in meta, even to a file that holds no
// mail, loses deliveries and undoes deletions whose records are all still readable: the log is cut back to the outbox's
// last line, and the rebuild then forgets the rest. Until the next scrub or start, nothing notices that the outbox is damaged.
func TestARecoveryKeepsTheChangesThatItCanRead(t *testing.T) {
	t.Parallel()
	for name, harmed := range map[string]map[string]rig.Harm{
		"the marker alone":           {"/data/meta/marker.format*": nil},
		"the outbox alone":           {"/data/outbox/changes-*": rig.FlipAt(10)},
		"the marker, and the outbox": {"/data/meta/marker.format*": nil, "/data/outbox/changes-*": rig.FlipAt(10)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				disk := backlog(r, true)
				for pattern, how := range harmed {
					r.Spoil(disk, slices.Max(r.Files(disk, pattern)), how) // the marker is an empty file
				}
				r.Restart(b, disk)
				r.Wire.Repair()
				r.Converge()
			})
		})
	}
}

// Bug S3. A recovery numbers each account's log afresh, so the positions in what it set aside say nothing of later changes.
func TestWhatAnEarlierRecoverySetAsideDoesNotOverruleTheOutbox(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		for i := range 10 {
			r.Must(r.Send(b, "u0", fmt.Sprint("gone ", i), 100))
		}
		r.Must(r.Mark(b, "u0", "gone", mailbox.Flagged))
		r.Must(r.Mark(b, "u0", "gone", mailbox.Deleted))
		r.Settle()
		disk := r.Sides[b].FS
		r.Restart(b, disk)
		time.Sleep(2 * time.Second) // for the outbox to drop what is confirmed
		r.Stop(b)
		r.MarkDamaged(disk)
		r.Restart(b, disk)
		r.Converge()

		r.Part()
		r.Must(r.Send(b, "u0", "only on b", 100))
		r.Stop(b)
		r.Must(disk.RemoveAll("/data/meta"))
		r.Restart(b, disk)
		r.Wire.Repair()
		r.Converge()
	})
}

// loseTheLog has b take mail while apart, all of it in a log of its own, which is then harmed with the outbox.
func loseTheLog(t *testing.T, log rig.Harm, spoilOutbox func(*rig.Rig, *vfs.MemFS)) {
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		disk := r.Sides[b].FS
		r.Spoil(disk, slices.Max(r.Files(disk, "/data/meta/*.log")), rig.Harms["emptied"])
		r.Inject(func(side int, op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, "outbox/draft") {
				return errorfs.ErrInjected // so that the base stays older than the log
			}
			return nil
		})
		must.Get(r.Sides[b].Verify(r.T.Context()))(r.T) // which flushes it, as a busy server does all the time
		time.Sleep(2 * time.Second)
		for i := range 5 {
			r.Must(r.Send(b, "u0", fmt.Sprint("only on b ", i), 100))
		}
		r.Stop(b)
		r.Fault.Store(nil)
		r.Spoil(disk, slices.Max(r.Files(disk, "/data/meta/*.log")), log)
		spoilOutbox(r, disk)
		r.Restart(b, disk)
		r.Wire.Repair()
		r.Settle()
		if broken := r.Check(); len(broken) > 0 && len(r.Sides[a].Gaps()) == 0 {
			t.Errorf("nothing says that mail may be missing, but %q", broken)
		}
	})
}

func spoilChanges(how rig.Harm) func(*rig.Rig, *vfs.MemFS) {
	return func(r *rig.Rig, disk *vfs.MemFS) {
		r.Spoil(disk, slices.Max(r.Files(disk, "/data/outbox/changes-*")), how)
	}
}

// Bug S3.
func TestALostLogBesideADamagedOutboxIsNotTakenForAnOldDisk(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"emptied", "deleted"} {
		loseTheLog(t, rig.Harms[how], spoilChanges(rig.FlipAt(0)))
		loseTheLog(t, rig.Harms[how], func(r *rig.Rig, disk *vfs.MemFS) {
			for _, name := range r.Files(disk, "/data/outbox/changes-*") {
				r.Spoil(disk, name, nil)
			}
		})
		loseTheLog(t, rig.Harms[how], func(r *rig.Rig, disk *vfs.MemFS) { r.Must(disk.RemoveAll("/data/outbox")) })
	}
}

// Bug S3.
func TestALogThatIsCutInItsFirstRecordIsNotTakenForAnOldDisk(t *testing.T) {
	t.Parallel()
	loseTheLog(t, func(log []byte) []byte { return log[:30] }, spoilChanges(rig.Harms["emptied"]))
}

// Bug S3.
func TestDeletedMetadataBesideADamagedBaseIsNotTakenForAnEmptyDisk(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := backlog(r, true)
		r.Restart(b, disk)
		time.Sleep(2 * time.Second)
		must.Get(r.Sides[b].Verify(r.T.Context()))(r.T) // after which the base has all there is
		time.Sleep(2 * time.Second)
		r.Stop(b)
		r.Must(disk.RemoveAll("/data/meta"))
		r.Spoil(disk, slices.Max(r.Files(disk, "/data/outbox/base-*")), rig.FlipAt(50))
		r.Restart(b, disk)
		r.Wire.Repair()
		if r.Settle(); len(r.Sides[a].Gaps()) == 0 {
			t.Error("nothing says that mail may be missing")
		}
	})
}

// Bug S3. These two are, byte for byte, the files of a copy of the disk from before that mail came.
func TestALogAndAnOutboxThatHaveBothBeenEmptiedAreNoticed(t *testing.T) {
	t.Parallel()
	loseTheLog(t, rig.Harms["emptied"], spoilChanges(rig.Harms["emptied"]))
}

// Bug S3. Whatever becomes of the file that says where the outbox ends, that alone is no damage.
func TestTheRecordOfTheOutboxsEndRaisesNoAlarmByItself(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, how := range []string{"first bit", "middle bit", "emptied", "deleted"} {
		rig.Story(t, func(r *rig.Rig) {
			disk := backlog(r, true)
			r.Spoil(disk, "/data/outbox/appended", rig.Harms[how])
			r.Must(disk.RemoveAll("/data/meta"))
			r.Restart(b, disk)
			r.Wire.Repair()
			r.Converge()
			rig.ExpectGaps(r, how, 0)
		})
	}
}
