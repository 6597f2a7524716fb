package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// damageBody overwrites a side's copy of a message.
func (r *rig) damageBody(side int, account, name string) {
	disk, text := r.sides[side].disk, r.fates[subject{account, name}].text
	names, err := disk.List("/data/bodies")
	r.must(err)
	for _, name := range names {
		file, err := disk.OpenReadWrite("/data/bodies/"+name, vfs.WriteCategoryUnspecified)
		r.must(err)
		data, err := io.ReadAll(file)
		if at := bytes.Index(data, []byte(text[len(text)-32:])); at >= 0 {
			_, err = file.WriteAt(make([]byte, 32), int64(at))
		}
		r.must(errors.Join(err, file.Sync(), file.Close()))
	}
}

// loseEntry deletes a line of a view behind a side's back.
func (r *rig) loseEntry(side int, account string) {
	r.stop(side)
	db, err := pebble.Open("/data/meta", &pebble.Options{FS: r.sides[side].disk})
	r.must(err)
	it, err := db.NewIter(nil)
	r.must(err)
	it.SeekGE(append([]byte("a"+account), 0, ledger.EntryKey))
	r.must(errors.Join(db.Delete(it.Key(), pebble.Sync), it.Close(), db.Close()))
	r.restart(side, r.sides[side].disk)
	r.settle()
}

func TestVerifyFindsAndRepairsDamage(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		verify := func(want replica.Findings) {
			t.Helper()
			if found, err := r.sides[b].Verify(r.t.Context()); err != nil || found != want {
				t.Errorf("found %+v (%v), not %+v", found, err, want)
			}
		}
		stock(r)
		verify(replica.Findings{Accounts: 2})
		for home := range 2 {
			r.damageBody(b, accountAt(home), "old 0")
			r.loseEntry(b, accountAt(home))
			verify(replica.Findings{Accounts: 2, RepairedFolders: 1, RepairedBodies: 1})
			r.converge()
			verify(replica.Findings{Accounts: 2})
		}

		r.wire.cut()
		time.Sleep(bound)
		r.damageBody(b, "u0", "old 1")
		verify(replica.Findings{Skipped: 2, LostBodies: 1})
		if err := r.read(b, "u0"); !errors.Is(err, backend.ErrUnavailable) {
			t.Errorf("reading a damaged body gave %v", err)
		}
		r.wire.repair()
		r.await("the body to be repaired", func() bool { return r.sides[b].Status().RepairedBodies == 2 })
		r.converge()

		r.stop(b)
		if _, err := r.sides[b].Verify(r.t.Context()); err == nil {
			t.Error("a closed server was verified")
		}
	})
}

func TestResume(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.keepDeleted = 0
		stock(r)
		if err := r.sides[b].Resume(); !errors.Is(err, replica.ErrLinked) {
			t.Errorf("resuming while linked gave %v", err)
		}
		backup := r.image(b, 0)
		r.must(r.send(b, "u0", "after the backup", 100))
		r.must(r.read(b, "u0"))
		r.wire.cut()
		r.restore(b, backup)
		r.start(b)
		if err := r.read(b, "u0"); !errors.Is(err, backend.ErrUnavailable) {
			t.Fatalf("reading an old disk gave %v", err)
		}

		r.must(r.sides[b].Resume())
		r.must(r.send(b, "u0", "large", 100<<10))
		r.must(r.send(b, "u0", "after the override", 100))
		v, err := r.look(b, "u0")
		if before := r.views["u0"][0]; err != nil || len(v.messages) != 4 || v.Validity <= before.Validity {
			t.Errorf("it shows %+v (%v), after %+v", v.Status, err, before.Status)
		}
		r.must(r.mark(b, "u0", "large", mailbox.Deleted))
		r.awaitSpace(b)

		r.wire.repair() // the peer was not gone after all
		r.admit(a)
		r.views = map[string][]view{}
		r.converge()
	})
}

// Each override jumps, so the second leaves UIDVALIDITY ahead of all that the clock and an empty disk could give.
func TestAnOverrideStartsAboveWhatTheWitnessHasSeen(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.wire.cut()
		var shown uint32
		override := func(disk *vfs.MemFS) {
			r.must(r.send(b, "u0", fmt.Sprint("after ", shown), 100))
			r.restore(b, disk)
			r.start(b)
			r.must(r.sides[b].Resume())
			v, err := r.look(b, "u0")
			if err != nil || v.Validity <= shown {
				t.Fatalf("it shows UIDVALIDITY %d after %d (%v)", v.Validity, shown, err)
			}
			shown = v.Validity
		}
		override(r.image(b, 0))
		override(r.image(b, 0))
		override(vfs.NewCrashableMem())
	})
}

func TestASoundSideCollectsWhileItsPeerIsHalfRebuilt(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.keepDeleted = 0
		stock(r)
		r.must(r.send(a, "u0", "large", 100<<10))
		r.restore(b, vfs.NewCrashableMem())
		cure := r.stall(time.Hour, bodies)
		r.start(b)
		r.await("the rebuild", func() bool { return r.sides[a].Status().Rebuilding })
		r.wire.cut()
		r.must(r.mark(a, "u0", "large", mailbox.Deleted))
		r.awaitSpace(a)
		cure()
		r.wire.repair()
		r.converge()
	})
}

func TestADiskThatTurnsUpLateBringsNoDeletedMailBack(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		const window = 20 * time.Second
		r.tweak = func(o *node.Options) { o.RetryWindow = window }
		stock(r)
		time.Sleep(2 * window)
		r.wire.cut()
		r.must(r.send(b, "u0", "retried", 100))
		r.must(r.send(b, "u0", "only here", 100))
		lost := r.image(b, 0)
		r.restore(b, vfs.NewCrashableMem())
		r.start(b)
		r.wire.repair()
		r.settle()
		r.must(r.send(a, "u0", "retried", 0))
		r.must(r.mark(a, "u0", "retried", mailbox.Deleted))
		time.Sleep(2 * window)
		r.restore(b, lost)
		r.start(b)
		r.converge()
	})
}

// While the sides are apart, the peer may be a new machine, to which a retry is new mail.
func TestNoTombstoneExpiresWhileApart(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		const window = 20 * time.Second
		r.tweak = func(o *node.Options) { o.RetryWindow = window }
		stock(r)
		r.must(r.send(a, "u0", "retried", 100))
		r.must(r.mark(a, "u0", "retried", mailbox.Deleted))
		r.settle()
		r.wire.cut()
		r.restart(b, vfs.NewCrashableMem())
		r.must(r.send(b, "u0", "retried", 0))
		time.Sleep(2 * window)
		r.wire.repair()
		r.converge()
	})
}

// The backup is full of mail that has since been deleted, to make room for what it lacks.
func TestAnOldDiskThatIsFullIsRebuilt(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		fill(r)
		backup := r.image(b, 0)
		together(func(account string) { r.must(r.mark(a, account, "filling", mailbox.Deleted)) })
		r.restore(b, backup)
		r.must(r.send(a, "u0", "new", 40<<10))
		r.start(b)
		r.converge()
	})
}

// The clients that wait for the peer to vouch for the disk must then wait for the link too.
func TestAMissingWitnessShowsNothingStale(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.wire.limit(1 << 20)
		r.wire.cut()
		r.stop(b)
		r.must(r.sides[b].disk.RemoveAll("/state"))
		r.restart(b, r.sides[b].disk)
		time.AfterFunc(2*bound, r.wire.repair)
		together(func(account string) {
			r.must(r.send(a, account, "new at a", 100))
			r.must(r.send(b, account, "new at b", 100))
			r.must(r.read(a, account))
			if v, err := r.look(b, account); err != nil || len(v.messages) != 4 {
				t.Errorf("it shows %+v (%v)", v.Status, err)
			}
		})
		r.converge()
		if r.renumberings() > 0 {
			t.Error("mail was renumbered")
		}
	})
}

// A whole machine that is put back, witness and all, is found out by its peer.
func TestARolledBackMachine(t *testing.T) {
	t.Parallel()
	for _, apart := range []bool{false, true} {
		story(t, func(r *rig) {
			stock(r)
			snapshot := r.image(b, 100)
			together(func(account string) {
				r.must(r.send(b, account, "after the snapshot", 100))
				r.must(r.mark(b, account, "old 0", mailbox.Deleted))
			})
			if apart {
				r.wire.cut()
			}
			r.restart(b, snapshot)
			together(func(account string) {
				r.must(r.send(b, account, "after the rollback", 100))
				r.must(r.read(b, account))
			})
			r.wire.repair()
			if apart {
				r.admit(a)
			}
			r.converge()
		})
	}
}

// Under load a message's body can come just after its record. That is no reason to distrust a disk.
func TestVerifyDoesNotTakeABodyThatHasYetToCrossForDamage(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.letters("u0", 3, 100)
		r.unsend()
		before := r.sides[a].Status().Bodies.Bytes
		if found, err := r.sides[a].Verify(r.t.Context()); err != nil || found != (replica.Findings{Accounts: 1}) {
			t.Errorf("found %+v (%v)", found, err)
		}
		if r.sides[a].Status().Bodies.Bytes <= before {
			t.Error("the bodies were not fetched")
		}
	})
}
