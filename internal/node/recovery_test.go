package node_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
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
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/storage/store"
)

// leftOut has b's store recover on a copy of a disk.
func (r *rig) leftOut(disk *vfs.MemFS) store.Gap {
	r.t.Helper()
	o := nodetest.Options(r.t, mailbox.B, disk.CrashClone(vfs.CrashCloneCfg{}))
	open := func() (*store.Store, error) {
		return store.Open(store.Options{FS: o.FS, Dir: o.Data, Witness: o.Witness, Side: o.Side, Log: o.Log})
	}
	s, err := open()
	if errors.Is(err, store.ErrDamaged) {
		s, err = open()
	}
	r.must(err)
	if !s.Recovering() {
		r.t.Error("there was no recovery")
	}
	r.must(s.Close())
	return s.LeftOut()
}

func (r *rig) markDamaged(disk vfs.FS) {
	r.must(must.Get(disk.Create("/data/damage-found", vfs.WriteCategoryUnspecified))(r.t).Close())
}

// contents returns the bytes of the files that match.
func (r *rig) contents(disk vfs.FS, pattern string) map[string]string {
	all := map[string]string{}
	for _, name := range r.files(disk, pattern) {
		if base := path.Base(name); !strings.HasPrefix(base, "spare-") && base != "earlier" {
			f := must.Get(disk.Open(name))(r.t)
			all[base] = string(must.Get(io.ReadAll(f))(r.t))
			r.must(f.Close())
		}
	}
	return all
}

// cutInARecord cuts a log early on. One that is cut between two records is just like an older copy.
func cutInARecord(log []byte) []byte {
	const header = 19
	at := 0
	for at < 3000 {
		at += header + int(binary.LittleEndian.Uint16(log[at+4:]))
	}
	return log[:at+header+1]
}

func TestARecoverySaysWhatItMayHaveLeftOut(t *testing.T) {
	t.Parallel()
	const marker, manifest, log, changes = "/data/meta/marker.format*", "/data/meta/MANIFEST-*", "/data/meta/*.log", "/data/outbox/changes-*"
	for name, c := range map[string]struct {
		harms map[string]harm
		want  store.Gap
	}{
		"a marker":                      {map[string]harm{marker: nil}, store.NoGap},
		"a marker, and the outbox":      {map[string]harm{marker: nil, changes: flipAt(50)}, store.NoGap},
		"the manifest":                  {map[string]harm{manifest: flipAt(0)}, store.GapConfirmed},
		"a bit of the log":              {map[string]harm{log: flipAt(50)}, store.GapConfirmed},
		"the log's end":                 {map[string]harm{log: harms["halved"]}, store.GapConfirmed},
		"the log, and a frame":          {map[string]harm{log: nil, changes: flipAt(50)}, store.GapUnconfirmed},
		"the ends of both":              {map[string]harm{log: cutInARecord, changes: harms["halved"]}, store.GapUnconfirmed},
		"the log, and the base":         {map[string]harm{log: nil, "/data/outbox/base-*": flipAt(50)}, store.GapUnconfirmed},
		"the log, and the outbox's end": {map[string]harm{log: flipAt(10), changes: harms["halved"]}, store.GapUnconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				disk := backlog(r, true)
				for pattern, how := range c.harms {
					r.spoil(disk, slices.Max(r.files(disk, pattern)), how)
				}
				if got := r.leftOut(disk); got != c.want {
					t.Errorf("it has left out %q, and not %q", got, c.want)
				}
			})
		})
	}
}

func TestDamagedMetadataIsSetAsideAsItWasFound(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"MANIFEST-*", "*.log"} {
		for _, how := range []string{"middle bit", "halved", "emptied"} {
			story(t, func(r *rig) {
				backlog(r, true)
				r.stop(b) // and no image, which could bring back the deleted files that make up for a manifest's end
				disk := r.sides[b].disk
				r.spoil(disk, slices.Max(r.files(disk, "/data/meta/"+pattern)), harms[how])
				found := r.contents(disk, "/data/meta/*")
				r.restart(b, disk)
				if !maps.Equal(r.contents(disk, "/data/meta-damaged/*"), found) {
					t.Errorf("%s %s: what was set aside has been changed", pattern, how)
				}

				// A second recovery keeps it too.
				r.stop(b)
				r.markDamaged(disk)
				r.restart(b, disk)
				if !maps.Equal(r.contents(disk, "/data/meta-damaged/earlier/*"), found) {
					t.Errorf("%s %s: it is gone after the next recovery", pattern, how)
				}
				r.wire.repair()
				r.converge()
			})
		}
	}
}

func TestADraftThatHasNotServedReplacesNothing(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		disk := backlog(r, true)
		r.markDamaged(disk)
		found := r.contents(disk, "/data/meta/*")
		o := nodetest.Options(t, mailbox.B, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileRead && strings.HasPrefix(op.Path, "/data/meta/MANIFEST") {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})))
		for range 3 {
			if _, err := store.Open(store.Options{FS: o.FS, Dir: o.Data, Witness: o.Witness, Side: o.Side, Log: o.Log}); err == nil || errors.Is(err, store.ErrDamaged) {
				t.Fatalf("a start whose draft is damaged must fail, and not restart itself: %v", err)
			}
		}
		if r.restart(b, disk); !maps.Equal(r.contents(disk, "/data/meta-damaged/*"), found) {
			t.Error("what was set aside has been replaced")
		}
		r.wire.repair()
		r.converge()
	})
}

// Each has lost something in the middle, but not the same.
func TestTheOutboxAndTheLogMakeUpForEachOther(t *testing.T) {
	t.Parallel()
	for _, at := range [][2]int{{10, 80}, {80, 10}, {30, 60}} {
		story(t, func(r *rig) {
			disk := backlog(r, true)
			r.spoil(disk, slices.Max(r.files(disk, "/data/meta/*.log")), flipAt(at[0]))
			r.spoil(disk, slices.Max(r.files(disk, "/data/outbox/changes-*")), flipAt(at[1]))
			r.restart(b, disk)
			r.wire.repair()
			r.converge()
		})
	}
}

func TestVerifyMendsWhatTheNextStartWouldFindDamaged(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"meta/*.log", "meta/OPTIONS-*", "meta/marker.manifest*", "meta/marker.format*", "outbox/base-*", "outbox/changes-*"} {
		for _, how := range []string{"middle bit", "deleted"} {
			t.Run(path.Base(pattern)+" "+how, func(t *testing.T) {
				t.Parallel()
				story(t, func(r *rig) {
					stock(r)
					r.part()
					r.must(r.send(b, accountAt(b), "only on b", 100))
					disk := r.sides[b].disk
					r.spoil(disk, slices.Max(r.files(disk, "/data/"+pattern)), harms[how])
					must.Get(r.sides[b].Verify(r.t.Context()))(r.t)
					if strings.HasSuffix(pattern, ".log") && how == "deleted" { // and the next, whose successor would reuse the first
						r.spoil(disk, slices.Max(r.files(disk, "/data/"+pattern)), harms[how])
						must.Get(r.sides[b].Verify(r.t.Context()))(r.t)
					}
					r.must(r.send(b, accountAt(b), "afterwards", 100))
					r.sides[b].dead.Store(true)
					r.unplug(b)
					disk = r.image(b, 100)
					inOutbox := strings.HasPrefix(pattern, "outbox")
					if inOutbox {
						r.must(disk.RemoveAll("/data/meta"))
					}
					if r.restart(b, disk); r.sides[b].Recovering() != inOutbox {
						t.Error("the next start has found damage")
					}
					r.wire.repair()
					r.converge()
				})
			})
		}
	}
}

// No change is lost with that sync, but a client has seen UIDs.
func TestALostSyncThatIssuedUIDsIsNoticed(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.part()
		r.must(r.send(b, "u0", "the first", 100))
		r.must(r.read(b, "u0"))
		r.must(r.send(b, "u1", "the second", 100))
		time.Sleep(2*time.Second + time.Second/3)
		log := slices.Max(r.files(r.sides[b].disk, "/data/meta/*.log"))
		sound := must.Get(r.sides[b].disk.Stat(log))(r.t).Size()
		r.must(r.read(b, "u1"))
		r.sides[b].dead.Store(true)
		r.unplug(b)
		disk := r.image(b, 0)
		r.spoil(disk, log, func(data []byte) []byte { return data[:sound] })
		if r.restart(b, disk); !r.sides[b].Recovering() {
			t.Error("the side has forgotten those UIDs, and goes on as if it had not")
		}
		r.wire.repair()
		r.converge()
	})
}

// The witness can't vouch for it in time.
func TestAChangeSurvivesATornLogBesideASlowWitness(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.part()
		r.must(r.send(b, "u0", "the first", 100))
		time.Sleep(2 * time.Second)
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && strings.HasPrefix(op.Path, "/state") && isSync(op) {
				time.Sleep(time.Second)
			}
			return nil
		})
		r.must(r.send(b, "u0", "the last", 100))
		r.sides[b].dead.Store(true)
		r.unplug(b)
		disk := r.image(b, 0)
		r.fault.Store(nil)
		r.spoil(disk, slices.Max(r.files(disk, "/data/meta/*.log")), func(data []byte) []byte { return data[:len(data)-400] })
		r.restart(b, disk)
		r.wire.repair()
		r.converge()
	})
}

// Pebble takes damage in a log's last block for its end, and no frame follows what only the peer has changed.
func TestWhatFollowsDamageInALogIsSavedThoughPebbleWouldOpenIt(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		account := accountAt(a)
		stock(r)
		r.restart(b, r.sides[b].disk)
		r.settle()
		time.Sleep(5 * time.Second)
		disk := r.sides[b].disk
		log := slices.Max(r.files(disk, "/data/meta/*.log"))
		at := must.Get(disk.Stat(log))(r.t).Size() + 30
		for i := range 5 {
			r.must(r.send(a, account, fmt.Sprint("later ", i), 10))
		}
		r.settle()
		r.stop(b)
		r.spoil(disk, log, func(data []byte) []byte {
			data[at] ^= 1
			return data
		})
		r.restore(a, vfs.NewCrashableMem())
		r.start(a)
		r.restart(b, disk)
		r.settle()
		if v := must.Get(r.list(b, account))(r.t); len(v.messages) < 2+4 {
			t.Errorf("%d messages of 7 are left", len(v.messages))
		}
	})
}

func TestMailInASegmentThatARecoveryCouldNotReadComesBack(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.part()
		disk := r.sides[b].disk
		old := r.files(disk, "/data/bodies/*.seg")
		r.restart(b, disk)
		r.must(r.send(b, accountAt(a), "only on b", 200))
		r.stop(b)
		r.markDamaged(disk)
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, bodies) && !slices.Contains(old, op.Path) {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})
		r.restart(b, disk)
		r.wire.repair()
		r.settle()
		time.Sleep(2 * time.Minute) // for a collection
		r.fault.Store(nil)
		if found := must.Get(r.sides[b].Verify(r.t.Context()))(r.t); found.LostBodies > 0 {
			t.Errorf("the segment can be read again, but verify finds %+v", found)
		}
		time.Sleep(time.Minute)
		r.converge()
	})
}

func TestAReadThatFailsOnceStartsNoRecovery(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		disk := backlog(r, true)
		var reads atomic.Int64
		r.inject(func(side int, op errorfs.Op) error {
			read := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
			if side == b && read && strings.HasPrefix(op.Path, "/data/meta/") && reads.Add(1)%7 == 1 {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})
		r.restart(b, disk)
		if r.findDamage(); r.sides[b].Recovering() {
			t.Error("sound metadata has been set aside")
		}
		r.wire.repair()
		r.converge()
	})
}
