package damage_test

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
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/storage/recovery"
	"twinbox.dev/twinbox/internal/storage/store"
)

// leftOut has b's store recover on a copy of a disk.
func leftOut(r *rig.Rig, disk *vfs.MemFS) recovery.Omission {
	r.T.Helper()
	o := nodetest.Options(r.T, mailbox.B, disk.CrashClone(vfs.CrashCloneCfg{}))
	open := func() (*store.Store, error) {
		return store.Open(store.Options{FS: o.FS, Dir: o.Data, Witness: o.Witness, Side: o.Side, Log: o.Log})
	}
	s, err := open()
	if errors.Is(err, store.ErrDamaged) {
		s, err = open()
	}
	r.Must(err)
	if !s.Recovering() {
		r.T.Error("there was no recovery")
	}
	r.Must(s.Close())
	return s.LeftOut()
}

// contents returns the bytes of the files that match.
func contents(r *rig.Rig, disk vfs.FS, pattern string) map[string]string {
	all := map[string]string{}
	for _, name := range r.Files(disk, pattern) {
		if base := path.Base(name); !strings.HasPrefix(base, "spare-") && base != "earlier" {
			f := must.Get(disk.Open(name))(r.T)
			all[base] = string(must.Get(io.ReadAll(f))(r.T))
			r.Must(f.Close())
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
		harms map[string]rig.Harm
		want  recovery.Omission
	}{
		"a marker":                      {map[string]rig.Harm{marker: nil}, recovery.NoOmission},
		"a marker, and the outbox":      {map[string]rig.Harm{marker: nil, changes: rig.FlipAt(50)}, recovery.NoOmission},
		"the manifest":                  {map[string]rig.Harm{manifest: rig.FlipAt(0)}, recovery.OmitsConfirmed},
		"a bit of the log":              {map[string]rig.Harm{log: rig.FlipAt(50)}, recovery.OmitsConfirmed},
		"the log's end":                 {map[string]rig.Harm{log: rig.Harms["halved"]}, recovery.OmitsConfirmed},
		"the log, and a frame":          {map[string]rig.Harm{log: nil, changes: rig.FlipAt(50)}, recovery.OmitsUnconfirmed},
		"the ends of both":              {map[string]rig.Harm{log: cutInARecord, changes: rig.Harms["halved"]}, recovery.OmitsUnconfirmed},
		"the log, and the base":         {map[string]rig.Harm{log: nil, "/data/outbox/base-*": rig.FlipAt(50)}, recovery.OmitsUnconfirmed},
		"the log, and the outbox's end": {map[string]rig.Harm{log: rig.FlipAt(10), changes: rig.Harms["halved"]}, recovery.OmitsUnconfirmed},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				disk := backlog(r, true)
				for pattern, how := range c.harms {
					r.Spoil(disk, slices.Max(r.Files(disk, pattern)), how)
				}
				if got := leftOut(r, disk); got != c.want {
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
			rig.Story(t, func(r *rig.Rig) {
				backlog(r, true)
				r.Stop(b) // and no image, which could bring back the deleted files that make up for a manifest's end
				disk := r.Sides[b].FS
				r.Spoil(disk, slices.Max(r.Files(disk, "/data/meta/"+pattern)), rig.Harms[how])
				found := contents(r, disk, "/data/meta/*")
				r.Restart(b, disk)
				if !maps.Equal(contents(r, disk, "/data/meta-damaged/*"), found) {
					t.Errorf("%s %s: what was set aside has been changed", pattern, how)
				}

				// A second recovery keeps it too.
				r.Stop(b)
				r.MarkDamaged(disk)
				r.Restart(b, disk)
				if !maps.Equal(contents(r, disk, "/data/meta-damaged/earlier/*"), found) {
					t.Errorf("%s %s: it is gone after the next recovery", pattern, how)
				}
				r.Wire.Repair()
				r.Converge()
			})
		}
	}
}

func TestADraftThatHasNotServedReplacesNothing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := backlog(r, true)
		r.MarkDamaged(disk)
		found := contents(r, disk, "/data/meta/*")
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
		if r.Restart(b, disk); !maps.Equal(contents(r, disk, "/data/meta-damaged/*"), found) {
			t.Error("what was set aside has been replaced")
		}
		r.Wire.Repair()
		r.Converge()
	})
}

// Each has lost something in the middle, but not the same.
func TestTheOutboxAndTheLogMakeUpForEachOther(t *testing.T) {
	t.Parallel()
	for _, at := range [][2]int{{10, 80}, {80, 10}, {30, 60}} {
		rig.Story(t, func(r *rig.Rig) {
			disk := backlog(r, true)
			r.Spoil(disk, slices.Max(r.Files(disk, "/data/meta/*.log")), rig.FlipAt(at[0]))
			r.Spoil(disk, slices.Max(r.Files(disk, "/data/outbox/changes-*")), rig.FlipAt(at[1]))
			r.Restart(b, disk)
			r.Wire.Repair()
			r.Converge()
		})
	}
}

func TestVerifyMendsWhatTheNextStartWouldFindDamaged(t *testing.T) {
	t.Parallel()
	for _, pattern := range []string{"meta/*.log", "meta/OPTIONS-*", "meta/marker.manifest*", "meta/marker.format*", "outbox/base-*", "outbox/changes-*"} {
		for _, how := range []string{"middle bit", "deleted"} {
			t.Run(path.Base(pattern)+" "+how, func(t *testing.T) {
				t.Parallel()
				rig.Story(t, func(r *rig.Rig) {
					rig.Stock(r)
					r.Part()
					r.Must(r.Send(b, rig.AccountAt(b), "only on b", 100))
					disk := r.Sides[b].FS
					r.Spoil(disk, slices.Max(r.Files(disk, "/data/"+pattern)), rig.Harms[how])
					must.Get(r.Sides[b].Verify(r.T.Context()))(r.T)
					if strings.HasSuffix(pattern, ".log") && how == "deleted" { // and the next, whose successor would reuse the first
						r.Spoil(disk, slices.Max(r.Files(disk, "/data/"+pattern)), rig.Harms[how])
						must.Get(r.Sides[b].Verify(r.T.Context()))(r.T)
					}
					r.Must(r.Send(b, rig.AccountAt(b), "afterwards", 100))
					r.Sides[b].Dead.Store(true)
					r.Unplug(b)
					disk = r.Image(b, 100)
					inOutbox := strings.HasPrefix(pattern, "outbox")
					if inOutbox {
						r.Must(disk.RemoveAll("/data/meta"))
					}
					if r.Restart(b, disk); r.Sides[b].Recovering() != inOutbox {
						t.Error("the next start has found damage")
					}
					r.Wire.Repair()
					r.Converge()
				})
			})
		}
	}
}

// No change is lost with that sync, but a client has seen UIDs.
func TestALostSyncThatIssuedUIDsIsNoticed(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		r.Must(r.Send(b, "u0", "the first", 100))
		r.Must(r.Read(b, "u0"))
		r.Must(r.Send(b, "u1", "the second", 100))
		time.Sleep(2*time.Second + time.Second/3)
		log := slices.Max(r.Files(r.Sides[b].FS, "/data/meta/*.log"))
		sound := must.Get(r.Sides[b].FS.Stat(log))(r.T).Size()
		r.Must(r.Read(b, "u1"))
		r.Sides[b].Dead.Store(true)
		r.Unplug(b)
		disk := r.Image(b, 0)
		r.Spoil(disk, log, func(data []byte) []byte { return data[:sound] })
		if r.Restart(b, disk); !r.Sides[b].Recovering() {
			t.Error("the side has forgotten those UIDs, and goes on as if it had not")
		}
		r.Wire.Repair()
		r.Converge()
	})
}

// The witness can't vouch for it in time.
func TestAChangeSurvivesATornLogBesideASlowWitness(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		r.Must(r.Send(b, "u0", "the first", 100))
		time.Sleep(2 * time.Second)
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && strings.HasPrefix(op.Path, "/state") && rig.IsSync(op) {
				time.Sleep(time.Second)
			}
			return nil
		})
		r.Must(r.Send(b, "u0", "the last", 100))
		r.Sides[b].Dead.Store(true)
		r.Unplug(b)
		disk := r.Image(b, 0)
		r.Fault.Store(nil)
		r.Spoil(disk, slices.Max(r.Files(disk, "/data/meta/*.log")), func(data []byte) []byte { return data[:len(data)-400] })
		r.Restart(b, disk)
		r.Wire.Repair()
		r.Converge()
	})
}

// Pebble takes damage in a log's last block for its end, and no frame follows what only the peer has changed.
func TestWhatFollowsDamageInALogIsSavedThoughPebbleWouldOpenIt(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(a)
		rig.Stock(r)
		r.Restart(b, r.Sides[b].FS)
		r.Settle()
		time.Sleep(5 * time.Second)
		disk := r.Sides[b].FS
		log := slices.Max(r.Files(disk, "/data/meta/*.log"))
		at := must.Get(disk.Stat(log))(r.T).Size() + 30
		for i := range 5 {
			r.Must(r.Send(a, account, fmt.Sprint("later ", i), 10))
		}
		r.Settle()
		r.Stop(b)
		r.Spoil(disk, log, func(data []byte) []byte {
			data[at] ^= 1
			return data
		})
		r.Restore(a, vfs.NewCrashableMem())
		r.Start(a)
		r.Restart(b, disk)
		r.Settle()
		if v := must.Get(r.List(b, account))(r.T); len(v.Listed) < 2+4 {
			t.Errorf("%d messages of 7 are left", len(v.Listed))
		}
	})
}

func TestMailInASegmentThatARecoveryCouldNotReadComesBack(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Part()
		disk := r.Sides[b].FS
		old := r.Files(disk, "/data/bodies/*.seg")
		r.Restart(b, disk)
		r.Must(r.Send(b, rig.AccountAt(a), "only on b", 200))
		r.Stop(b)
		r.MarkDamaged(disk)
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, rig.Bodies) && !slices.Contains(old, op.Path) {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})
		r.Restart(b, disk)
		r.Wire.Repair()
		r.Settle()
		time.Sleep(2 * time.Minute) // for a collection
		r.Fault.Store(nil)
		if found := must.Get(r.Sides[b].Verify(r.T.Context()))(r.T); found.LostBodies > 0 {
			t.Errorf("the segment can be read again, but verify finds %+v", found)
		}
		time.Sleep(time.Minute)
		r.Converge()
	})
}

func TestAReadThatFailsOnceStartsNoRecovery(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := backlog(r, true)
		var reads atomic.Int64
		r.Inject(func(side int, op errorfs.Op) error {
			read := op.Kind == errorfs.OpFileRead || op.Kind == errorfs.OpFileReadAt
			if side == b && read && strings.HasPrefix(op.Path, "/data/meta/") && reads.Add(1)%7 == 1 {
				return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
			}
			return nil
		})
		r.Restart(b, disk)
		if findDamage(r); r.Sides[b].Recovering() {
			t.Error("sound metadata has been set aside")
		}
		r.Wire.Repair()
		r.Converge()
	})
}
