package damage_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/storage/store"
)

// metadataFiles are patterns for each kind of file in a data folder but the segments, and for the witness.
var metadataFiles = []string{
	"/data/meta/*.sst", "/data/meta/*.log", "/data/meta/MANIFEST-*", "/data/meta/OPTIONS-*", "/data/meta/marker.manifest*", "/data/meta/marker.format*",
	"/data/outbox/base-*", "/data/outbox/changes-*", "/data/label", "/state/witness",
}

// backlog leaves b with changes in two tables, in Pebble's log, and in both kinds of the outbox's files. If the
// sides are to be apart, only b holds them. It returns b's disk as a kill would leave it.
func backlog(r *rig.Rig, apart bool) *vfs.MemFS {
	makeBacklog(r, apart)
	r.AwaitEmptyRing(b)
	return kill(r, 100)
}

// kill returns b's disk after a loss of power.
func kill(r *rig.Rig, percentKept int) *vfs.MemFS {
	r.Sides[b].Dead.Store(true)
	r.Unplug(b)
	return r.Image(b, percentKept)
}

func makeBacklog(r *rig.Rig, apart bool) {
	rig.Stock(r)
	r.Restart(b, r.Sides[b].FS)
	r.Settle()
	if apart {
		r.Wire.Cut()
	}
	for run := range 2 {
		rig.Together(func(account string) {
			for _, name := range []string{"kept", "flagged", "deleted"} {
				r.Must(r.Send(b, account, fmt.Sprint(name, run), 2000))
			}
			r.Must(r.Mark(b, account, fmt.Sprint("flagged", run), mailbox.Flagged))
			r.Must(r.Mark(b, account, fmt.Sprint("deleted", run), mailbox.Deleted))
			r.Must(r.Mark(b, account, fmt.Sprint("old ", run), mailbox.Deleted))
		})
		if run == 0 {
			r.Restart(b, r.Sides[b].FS)
			time.Sleep(2 * time.Second) // for the outbox's base
		}
	}
	r.Must(r.Send(b, rig.AccountAt(a), "the last", 100))
}

// findDamage has b read all its metadata, and starts it again if it has failed for damage.
func findDamage(r *rig.Rig) {
	r.T.Helper()
	s := r.Sides[b]
	if _, err := s.Verify(r.T.Context()); errors.Is(err, store.ErrDamaged) {
		<-s.Failed()
		s.Dead.Store(true)
		r.Restart(b, r.Image(b, 100))
	} else {
		r.Must(err)
	}
}

func TestDamageToAnyOneMetadataFileLosesNothing(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, pattern := range metadataFiles {
		for name, how := range rig.Harms {
			for _, apart := range []bool{false, true} {
				t.Run(fmt.Sprint(path.Base(pattern), " ", name, " apart=", apart), func(t *testing.T) {
					t.Parallel()
					for i, more := 0, true; more; i++ {
						rig.Story(t, func(r *rig.Rig) {
							disk := backlog(r, apart)
							files := r.Files(disk, pattern)
							more = i+1 < len(files)
							r.Spoil(disk, files[i%len(files)], how) // a compaction may have left fewer this time
							r.Restart(b, disk)
							findDamage(r)
							r.Must(r.Send(b, rig.AccountAt(b), "afterwards", 100))
							r.Wire.Repair()
							r.Converge()
							if s := r.Sides[b]; s.Recovering() || s.Status().RepairedBodies > 0 {
								r.T.Errorf("recovering: %v, %+v", s.Recovering(), s.Status())
							}
						})
					}
				})
			}
		}
	}
}

// A delivery that expects the peer to store it doesn't wait for its second copy, unless the peer turns out to be gone.
func TestADeliveryThatThePeerMissedGetsItsSecondCopy(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Settle()
		time.Sleep(2 * time.Second) // for the outbox's base
		r.Wire.Cut()
		r.Must(r.Send(b, rig.AccountAt(a), "the last", 100))
		r.Sides[b].Dead.Store(true)
		disk := r.Image(b, 0)
		r.Must(disk.RemoveAll("/data/meta"))
		r.Restart(b, disk)
		r.Wire.Repair()
		r.Converge()
	})
}

// Only against the second copy does a log that is cut short show as damage, after which the bodies are looked for.
func TestADeliveryWhoseBodyThePeerLacksGetsItsSecondCopy(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Settle()
		r.Wire.Limit(256 << 10)
		time.Sleep(2 * time.Second) // for the outbox's base
		before := r.Image(b, 100)
		log := slices.Max(r.Files(before, "/data/meta/*.log"))
		length := must.Get(before.Stat(log))(r.T).Size()
		r.Must(r.Send(b, rig.AccountAt(a), "large", 1<<20))
		r.Sides[b].Dead.Store(true)
		r.Unplug(b)
		disk := r.Image(b, 100)
		r.Spoil(disk, log, func(data []byte) []byte { return data[:length] })
		r.Wire.Limit(0)
		r.Restart(b, disk)
		r.Converge()
	})
}

// The second copy and Pebble are synced side by side, so a crash can leave a delivery in Pebble alone. Its retry changes nothing there.
func TestARetryAfterACrashGetsItsSecondCopy(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		disk := backlog(r, true)
		r.Spoil(disk, slices.Max(r.Files(disk, "/data/outbox/changes-*")), rig.Harms["emptied"])
		r.Inject(func(side int, op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, "outbox/draft") {
				return errorfs.ErrInjected // as if the renewal had yet to get there
			}
			return nil
		})
		r.Restart(b, disk)
		r.Must(r.Send(b, rig.AccountAt(a), "the last", 0))
		r.Must(r.Read(b, rig.AccountAt(b)))
		r.Sides[b].Dead.Store(true)
		disk = r.Image(b, 0)
		r.Fault.Store(nil)
		r.Must(disk.RemoveAll("/data/meta"))
		r.Restart(b, disk)
		r.Wire.Repair()
		r.Converge()
	})
}

func TestPowerLossAtEverySyncOfARecovery(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	t.Run("one table is missing", func(t *testing.T) {
		losePowerAtEverySync(t, func(r *rig.Rig, disk *vfs.MemFS) []string { return []string{liveTable(r, disk)} })
	})
	t.Run("all are", func(t *testing.T) {
		losePowerAtEverySync(t, func(r *rig.Rig, disk *vfs.MemFS) []string { return r.Files(disk, "/data/meta/*.sst") })
	})
}

// liveTable returns a table that b can't start without. Others may be obsolete. It leaves b on a copy of the disk.
func liveTable(r *rig.Rig, disk *vfs.MemFS) string {
	r.T.Helper()
	for _, table := range r.Files(disk, "/data/meta/*.sst") {
		trial := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		r.Spoil(trial, table, nil)
		if r.Restart(b, trial); r.Sides[b].Recovering() {
			return table
		}
	}
	r.T.Fatal("no table is missed")
	return ""
}

func losePowerAtEverySync(t *testing.T, missing func(*rig.Rig, *vfs.MemFS) []string) {
	t.Parallel()
	for n, more := int64(1), true; more && !t.Failed(); n++ {
		rig.Story(t, func(r *rig.Rig) {
			disk := backlog(r, true)
			for _, table := range missing(r, disk) {
				r.Spoil(disk, table, nil)
			}
			r.Stop(b)
			var count atomic.Int64
			var image atomic.Pointer[vfs.MemFS]
			r.Inject(func(side int, op errorfs.Op) error {
				if side == b && rig.IsSync(op) && count.Add(1) == n {
					image.Store(r.Image(b, int(n%2)*50))
				}
				return nil
			})
			r.Restart(b, disk)
			time.Sleep(2 * time.Second)
			r.Fault.Store(nil)
			if more = image.Load() != nil; more {
				r.Restart(b, image.Load())
			}
			if !r.Sides[b].Recovering() {
				r.T.Fatalf("after a loss of power at sync %d there is no recovery", n)
			}
			r.Wire.Repair()
			r.Converge()
		})
	}
}

// Until the peer has said which messages there are, most bodies look like garbage.
func TestNothingIsCollectedBeforeTheRebuildEndsEvenOnAFullDisk(t *testing.T) {
	t.Parallel()
	for _, keep := range []time.Duration{0, nodetest.KeepDeleted} {
		rig.Story(t, func(r *rig.Rig) {
			r.KeepDeleted = keep
			rig.Fill(r)
			r.Settle()
			r.Wire.Cut()
			r.Stop(b)
			r.Must(r.Sides[b].FS.RemoveAll("/data/meta"))
			for range 2 {
				r.Restart(b, r.Sides[b].FS)
				time.Sleep(time.Minute)
				if s := r.Sides[b].Status().Bodies; !s.Full || s.Reclaimed > 0 {
					t.Fatalf("the bodies are %+v", s)
				}
			}
			sent := r.Wire.Carried[a].Load()
			r.Wire.Repair()
			r.Converge()
			if sent = r.Wire.Carried[a].Load() - sent; sent > 40<<10 {
				t.Errorf("the rebuild took %d bytes, though every body was there", sent)
			}
			rig.Together(func(account string) { r.Must(r.Mark(b, account, "filling", mailbox.Deleted)) })
			r.Await("room", func() bool { return !r.Sides[b].Status().Bodies.Full })
			if keep == 0 {
				r.AwaitSpace(b)
			}
		})
	}
}

// A rebuild reads all the sound side's metadata, so that is just when old damage comes to light.
func TestDamageOnTheOnlyDiskCostsOnlyWhatItTouches(t *testing.T) {
	t.Parallel()
	const accounts, each = 20, 50
	for _, c := range []struct {
		file   string
		how    rig.Harm
		resume bool
		spared int // accounts
	}{
		{"*.sst", rig.FlipAt(25), false, accounts - 2},
		{"*.sst", rig.FlipAt(25), true, accounts - 2},
		{"MANIFEST-*", rig.FlipAt(50), false, accounts},
		{"MANIFEST-*", nil, true, accounts},
		{"marker.manifest*", nil, false, accounts},
		{"marker.format*", nil, false, accounts},
	} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			for i := range accounts * each {
				r.Must(r.Send(b, fmt.Sprint("m", i%accounts), fmt.Sprint(i), 0))
			}
			r.Must(r.Mark(b, "m0", "0", mailbox.Deleted))
			r.Settle()
			r.Restart(b, r.Sides[b].FS)
			time.Sleep(2 * time.Second) // for the outbox to drop what is confirmed
			r.Wire.Cut()
			r.Restore(a, vfs.NewCrashableMem())
			r.Start(a)
			r.Stop(b)
			pick := slices.Min[[]string]
			if c.file == "MANIFEST-*" {
				pick = slices.Max // the one before is kept too
			}
			r.Spoil(r.Sides[b].FS, pick(r.Files(r.Sides[b].FS, "/data/meta/"+c.file)), c.how)
			r.Restart(b, r.Sides[b].FS)
			findDamage(r)
			if !r.Sides[b].Recovering() {
				t.Fatal("the damage wasn't found")
			}
			if _, err := r.Look(b, "m0"); !errors.Is(err, backend.ErrUnavailable) {
				t.Errorf("reading it gave %v", err)
			}
			if c.resume {
				r.Must(r.Sides[b].Resume())
			} else {
				r.Wire.Repair()
				r.Settle()
			}
			left := 0
			for i := range accounts {
				v, err := r.Look(b, fmt.Sprint("m", i))
				r.Must(err)
				if left += len(v.Listed); slices.ContainsFunc(v.Listed, func(m rig.Shown) bool { return rig.NameOf(m.Text) == "0" }) {
					t.Error("deleted mail is back")
				}
			}
			if left < c.spared*each-1 {
				t.Errorf("damage to %s left %d messages of %d", c.file, left, accounts*each)
			}
		})
	}
}

func TestABackupOfDamagedMetadataFails(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Restart(b, r.Sides[b].FS)
		r.Settle()
		r.Spoil(r.Sides[b].FS, r.Files(r.Sides[b].FS, "/data/meta/*.sst")[0], rig.FlipAt(10))
		err := r.Sides[b].Backup(r.T.Context(), node.IfListed, func(c *node.Copy) error {
			for _, f := range c.Files {
				if _, err := f.Copy(io.Discard); err != nil {
					return err
				}
			}
			return nil
		})
		if !errors.Is(err, store.ErrDamaged) {
			t.Errorf("the backup gave %v", err)
		}
		findDamage(r)
		r.Converge()
	})
}

func TestTheSecondCopyShrinksAsThePeerConfirms(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		var size func() int64
		size = func() (bytes int64) {
			disk := r.Sides[b].FS
			for _, name := range slices.Concat(r.Files(disk, "/data/outbox/base-*"), r.Files(disk, "/data/outbox/changes-*")) {
				info, err := disk.Stat(name)
				if errors.Is(err, fs.ErrNotExist) { // it has just been replaced
					return size()
				}
				r.Must(err)
				bytes += info.Size()
			}
			return bytes
		}
		r.Pair()
		r.Wire.Cut()
		for i := range 200 {
			r.Must(r.Send(b, "u0", fmt.Sprint("mail ", i), 0))
		}
		v, err := r.Look(b, "u0")
		r.Must(err)
		var uids []mailbox.UID
		for _, m := range v.Listed {
			uids = append(uids, m.UID)
		}
		h := r.Sides[b].Open("u0")
		defer h.Close()
		for i := range 100 {
			_, err := h.Store(t.Context(), v.Ref, uids, mailbox.FlagChange{Op: mailbox.SetFlags, Flags: []string{"$Todo"}[:i%2]})
			r.Must(err)
		}
		if time.Sleep(time.Minute); size() < 1<<20 {
			t.Fatalf("20,000 unconfirmed changes take %d bytes", size())
		}
		r.Wire.Repair()
		r.Await("the second copy to shrink", func() bool { return size() < 4<<10 })
	})
}
