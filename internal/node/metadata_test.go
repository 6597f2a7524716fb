package node_test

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
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/storage/store"
)

// A harm changes a file's bytes. Nil deletes it.
type harm func([]byte) []byte

func flipAt(percent int) harm {
	return func(data []byte) []byte {
		if len(data) > 0 {
			data[(len(data)-1)*percent/100] ^= 1
		}
		return data
	}
}

var harms = map[string]harm{
	"first bit":  flipAt(0),
	"early bit":  flipAt(10),
	"middle bit": flipAt(50),
	"late bit":   flipAt(97),
	"halved":     func(data []byte) []byte { return data[:len(data)/2] },
	"clipped":    func(data []byte) []byte { return data[:max(0, len(data)-100)] },
	"emptied":    func(data []byte) []byte { return data[:0] },
	"deleted":    nil,
}

// metadataFiles are patterns for each kind of file in a data folder but the segments, and for the witness.
var metadataFiles = []string{
	"/data/meta/*.sst", "/data/meta/*.log", "/data/meta/MANIFEST-*", "/data/meta/OPTIONS-*", "/data/meta/marker.manifest*", "/data/meta/marker.format*",
	"/data/outbox/base-*", "/data/outbox/changes-*", "/data/label", "/state/witness",
}

func (r *rig) files(disk vfs.FS, pattern string) (files []string) {
	r.t.Helper()
	names, err := disk.List(path.Dir(pattern))
	r.must(err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		if match, _ := path.Match(path.Base(pattern), name); match {
			files = append(files, path.Join(path.Dir(pattern), name))
		}
	}
	if files == nil {
		r.t.Fatalf("no file is called %s", pattern)
	}
	return files
}

func (r *rig) spoil(disk vfs.FS, name string, how harm) {
	r.t.Helper()
	f, err := disk.Open(name)
	r.must(err)
	data, err := io.ReadAll(f)
	r.must(errors.Join(err, f.Close(), disk.Remove(name)))
	if how != nil {
		f, err = disk.Create(name, vfs.WriteCategoryUnspecified)
		r.must(err)
		_, err = f.Write(how(data))
		r.must(errors.Join(err, f.Sync(), f.Close()))
	}
	dir, err := disk.OpenDir(path.Dir(name))
	r.must(err)
	r.must(errors.Join(dir.Sync(), dir.Close()))
}

// backlog leaves b with changes in two tables, in Pebble's log, and in both kinds of the outbox's files. If the
// sides are to be apart, only b holds them. It returns b's disk as a kill would leave it.
func backlog(r *rig, apart bool) *vfs.MemFS {
	stock(r)
	r.restart(b, r.sides[b].disk)
	r.settle()
	if apart {
		r.wire.cut()
	}
	for run := range 2 {
		together(func(account string) {
			for _, name := range []string{"kept", "flagged", "deleted"} {
				r.must(r.send(b, account, fmt.Sprint(name, run), 2000))
			}
			r.must(r.mark(b, account, fmt.Sprint("flagged", run), mailbox.Flagged))
			r.must(r.mark(b, account, fmt.Sprint("deleted", run), mailbox.Deleted))
			r.must(r.mark(b, account, fmt.Sprint("old ", run), mailbox.Deleted))
		})
		if run == 0 {
			r.restart(b, r.sides[b].disk)
			time.Sleep(2 * time.Second) // for the outbox's base
		}
	}
	r.must(r.send(b, accountAt(a), "the last", 100))
	r.sides[b].dead.Store(true)
	r.unplug(b)
	return r.image(b, 100)
}

// findDamage has b read all its metadata, and starts it again if it has failed for damage.
func (r *rig) findDamage() {
	r.t.Helper()
	s := r.sides[b]
	if _, err := s.Verify(r.t.Context()); errors.Is(err, store.ErrDamaged) {
		<-s.Failed()
		s.dead.Store(true)
		r.restart(b, r.image(b, 100))
	} else {
		r.must(err)
	}
}

func TestDamageToAnyOneMetadataFileLosesNothing(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, pattern := range metadataFiles {
		for name, how := range harms {
			for _, apart := range []bool{false, true} {
				t.Run(fmt.Sprint(path.Base(pattern), " ", name, " apart=", apart), func(t *testing.T) {
					t.Parallel()
					for i, more := 0, true; more; i++ {
						story(t, func(r *rig) {
							disk := backlog(r, apart)
							files := r.files(disk, pattern)
							more = i+1 < len(files)
							r.spoil(disk, files[i%len(files)], how) // a compaction may have left fewer this time
							r.restart(b, disk)
							r.findDamage()
							r.must(r.send(b, accountAt(b), "afterwards", 100))
							r.wire.repair()
							r.converge()
							if s := r.sides[b]; s.Recovering() || s.Status().RepairedBodies > 0 {
								r.t.Errorf("recovering: %v, %+v", s.Recovering(), s.Status())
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
	story(t, func(r *rig) {
		stock(r)
		r.settle()
		time.Sleep(2 * time.Second) // for the outbox's base
		r.wire.cut()
		r.must(r.send(b, accountAt(a), "the last", 100))
		r.sides[b].dead.Store(true)
		disk := r.image(b, 0)
		r.must(disk.RemoveAll("/data/meta"))
		r.restart(b, disk)
		r.wire.repair()
		r.converge()
	})
}

// Only against the second copy does a log that is cut short show as damage, after which the bodies are looked for.
func TestADeliveryWhoseBodyThePeerLacksGetsItsSecondCopy(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.settle()
		r.wire.limit(256 << 10)
		time.Sleep(2 * time.Second) // for the outbox's base
		before := r.image(b, 100)
		log := slices.Max(r.files(before, "/data/meta/*.log"))
		length := must.Get(before.Stat(log))(r.t).Size()
		r.must(r.send(b, accountAt(a), "large", 1<<20))
		r.sides[b].dead.Store(true)
		r.unplug(b)
		disk := r.image(b, 100)
		r.spoil(disk, log, func(data []byte) []byte { return data[:length] })
		r.wire.limit(0)
		r.restart(b, disk)
		r.converge()
	})
}

// The second copy and Pebble are synced side by side, so a crash can leave a delivery in Pebble alone. Its retry changes nothing there.
func TestARetryAfterACrashGetsItsSecondCopy(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		disk := backlog(r, true)
		r.spoil(disk, slices.Max(r.files(disk, "/data/outbox/changes-*")), harms["emptied"])
		r.inject(func(side int, op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, "outbox/draft") {
				return errorfs.ErrInjected // as if the renewal had yet to get there
			}
			return nil
		})
		r.restart(b, disk)
		r.must(r.send(b, accountAt(a), "the last", 0))
		r.must(r.read(b, accountAt(b)))
		r.sides[b].dead.Store(true)
		disk = r.image(b, 0)
		r.fault.Store(nil)
		r.must(disk.RemoveAll("/data/meta"))
		r.restart(b, disk)
		r.wire.repair()
		r.converge()
	})
}

func TestPowerLossAtEverySyncOfARecovery(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	t.Run("one table is missing", func(t *testing.T) {
		losePowerAtEverySync(t, func(r *rig, disk *vfs.MemFS) []string { return []string{r.liveTable(disk)} })
	})
	t.Run("all are", func(t *testing.T) {
		losePowerAtEverySync(t, func(r *rig, disk *vfs.MemFS) []string { return r.files(disk, "/data/meta/*.sst") })
	})
}

// liveTable returns a table that b can't start without. Others may be obsolete. It leaves b on a copy of the disk.
func (r *rig) liveTable(disk *vfs.MemFS) string {
	r.t.Helper()
	for _, table := range r.files(disk, "/data/meta/*.sst") {
		trial := disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		r.spoil(trial, table, nil)
		if r.restart(b, trial); r.sides[b].Recovering() {
			return table
		}
	}
	r.t.Fatal("no table is missed")
	return ""
}

func losePowerAtEverySync(t *testing.T, missing func(*rig, *vfs.MemFS) []string) {
	t.Parallel()
	for n, more := int64(1), true; more && !t.Failed(); n++ {
		story(t, func(r *rig) {
			disk := backlog(r, true)
			for _, table := range missing(r, disk) {
				r.spoil(disk, table, nil)
			}
			r.stop(b)
			var count atomic.Int64
			var image atomic.Pointer[vfs.MemFS]
			r.inject(func(side int, op errorfs.Op) error {
				if side == b && isSync(op) && count.Add(1) == n {
					image.Store(r.image(b, int(n%2)*50))
				}
				return nil
			})
			r.restart(b, disk)
			time.Sleep(2 * time.Second)
			r.fault.Store(nil)
			if more = image.Load() != nil; more {
				r.restart(b, image.Load())
			}
			if !r.sides[b].Recovering() {
				r.t.Fatalf("after a loss of power at sync %d there is no recovery", n)
			}
			r.wire.repair()
			r.converge()
		})
	}
}

// Until the peer has said which messages there are, most bodies look like garbage.
func TestNothingIsCollectedBeforeTheRebuildEndsEvenOnAFullDisk(t *testing.T) {
	t.Parallel()
	for _, keep := range []time.Duration{0, nodetest.KeepDeleted} {
		story(t, func(r *rig) {
			r.keepDeleted = keep
			fill(r)
			r.settle()
			r.wire.cut()
			r.stop(b)
			r.must(r.sides[b].disk.RemoveAll("/data/meta"))
			for range 2 {
				r.restart(b, r.sides[b].disk)
				time.Sleep(time.Minute)
				if s := r.sides[b].Status().Bodies; !s.Full || s.Reclaimed > 0 {
					t.Fatalf("the bodies are %+v", s)
				}
			}
			sent := r.wire.carried[a].Load()
			r.wire.repair()
			r.converge()
			if sent = r.wire.carried[a].Load() - sent; sent > 40<<10 {
				t.Errorf("the rebuild took %d bytes, though every body was there", sent)
			}
			together(func(account string) { r.must(r.mark(b, account, "filling", mailbox.Deleted)) })
			r.await("room", func() bool { return !r.sides[b].Status().Bodies.Full })
			if keep == 0 {
				r.awaitSpace(b)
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
		how    harm
		resume bool
		spared int // accounts
	}{
		{"*.sst", flipAt(25), false, accounts - 2},
		{"*.sst", flipAt(25), true, accounts - 2},
		{"MANIFEST-*", flipAt(50), false, accounts},
		{"MANIFEST-*", nil, true, accounts},
		{"marker.manifest*", nil, false, accounts},
		{"marker.format*", nil, false, accounts},
	} {
		story(t, func(r *rig) {
			r.pair()
			for i := range accounts * each {
				r.must(r.send(b, fmt.Sprint("m", i%accounts), fmt.Sprint(i), 0))
			}
			r.must(r.mark(b, "m0", "0", mailbox.Deleted))
			r.settle()
			r.restart(b, r.sides[b].disk)
			time.Sleep(2 * time.Second) // for the outbox to drop what is confirmed
			r.wire.cut()
			r.restore(a, vfs.NewCrashableMem())
			r.start(a)
			r.stop(b)
			pick := slices.Min[[]string]
			if c.file == "MANIFEST-*" {
				pick = slices.Max // the one before is kept too
			}
			r.spoil(r.sides[b].disk, pick(r.files(r.sides[b].disk, "/data/meta/"+c.file)), c.how)
			r.restart(b, r.sides[b].disk)
			r.findDamage()
			if !r.sides[b].Recovering() {
				t.Fatal("the damage wasn't found")
			}
			if _, err := r.look(b, "m0"); !errors.Is(err, backend.ErrUnavailable) {
				t.Errorf("reading it gave %v", err)
			}
			if c.resume {
				r.must(r.sides[b].Resume())
			} else {
				r.wire.repair()
				r.settle()
			}
			left := 0
			for i := range accounts {
				v, err := r.look(b, fmt.Sprint("m", i))
				r.must(err)
				if left += len(v.messages); slices.ContainsFunc(v.messages, func(m shown) bool { return nameOf(m.text) == "0" }) {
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
	story(t, func(r *rig) {
		stock(r)
		r.restart(b, r.sides[b].disk)
		r.settle()
		r.spoil(r.sides[b].disk, r.files(r.sides[b].disk, "/data/meta/*.sst")[0], flipAt(10))
		if err := r.sides[b].Backup(r.t.Context(), func([]node.File) error { return nil }); !errors.Is(err, store.ErrDamaged) {
			t.Errorf("the backup gave %v", err)
		}
		r.findDamage()
		r.converge()
	})
}

func TestTheSecondCopyShrinksAsThePeerConfirms(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		var size func() int64
		size = func() (bytes int64) {
			disk := r.sides[b].disk
			for _, name := range slices.Concat(r.files(disk, "/data/outbox/base-*"), r.files(disk, "/data/outbox/changes-*")) {
				info, err := disk.Stat(name)
				if errors.Is(err, fs.ErrNotExist) { // it has just been replaced
					return size()
				}
				r.must(err)
				bytes += info.Size()
			}
			return bytes
		}
		r.pair()
		r.wire.cut()
		for i := range 200 {
			r.must(r.send(b, "u0", fmt.Sprint("mail ", i), 0))
		}
		v, err := r.look(b, "u0")
		r.must(err)
		var uids []mailbox.UID
		for _, m := range v.messages {
			uids = append(uids, m.UID)
		}
		h := r.sides[b].Open("u0")
		defer h.Close()
		for i := range 100 {
			_, err := h.Store(t.Context(), v.Ref, uids, mailbox.FlagChange{Op: mailbox.SetFlags, Flags: []string{mailbox.Seen}[:i%2]})
			r.must(err)
		}
		if time.Sleep(time.Minute); size() < 1<<20 {
			t.Fatalf("20,000 unconfirmed changes take %d bytes", size())
		}
		r.wire.repair()
		r.await("the second copy to shrink", func() bool { return size() < 4<<10 })
	})
}
