package disk

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

// The order of markers is tested by body's TestPowerLossAtEverySync.
func TestPebbleSpendsTheBallastOnAFullDisk(t *testing.T) {
	mem := vfs.NewMem()
	fullWhileBallastIsThere := errorfs.InjectorFunc(func(op errorfs.Op) error {
		if _, err := mem.Stat("ballast"); err == nil && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	})
	db, err := pebble.Open("db", &pebble.Options{FS: ForPebble(Options{FS: errorfs.Wrap(mem, fullWhileBallastIsThere), Dir: "db", Ballast: "ballast"})})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	ballast, err := mem.Create("ballast", vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	ballast.Close()
	if err := db.Delete([]byte("mail"), pebble.Sync); err != nil {
		t.Error(err)
	}
}

const memTableSize = 256 << 10 // Pebble's smallest, so it flushes each one, as a server does once it has been busy

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any)  {}
func (quiet) Errorf(string, ...any) {}

func forPebble(disk vfs.FS) *PebbleFS {
	return ForPebble(Options{FS: disk, Dir: "db", MemTableSize: memTableSize, Log: slog.New(slog.DiscardHandler)})
}

func open(t *testing.T, disk vfs.FS) (*pebble.DB, *PebbleFS) {
	fs := forPebble(disk)
	db, err := pebble.Open("db", &pebble.Options{FS: fs, Logger: quiet{pebble.DefaultLogger}, MemTableSize: memTableSize, MemTableStopWritesThreshold: 4})
	must.Succeed(t, err)
	fs.Restock()
	return db, fs
}

// commit fails the test if it has to wait.
func commit(t *testing.T, db *pebble.DB) (key []byte) {
	key = []byte(rand.Text())
	done := make(chan error, 1)
	go func() { done <- db.Set(key, make([]byte, 1000), pebble.Sync) }()
	if synctest.Wait(); len(done) == 0 {
		t.Fatal("a commit is waiting")
	}
	must.Succeed(t, <-done)
	return key
}

func TestCommitsGoOnWhileAFlushWaitsForRoom(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		disk := disktest.Wrap(vfs.NewMem())
		db, fs := open(t, disk)
		var keys [][]byte
		for range 3 { // the later ones find old logs to reuse, and save a reserve
			disk.SetFull(true)
			before := len(keys)
			for !fs.LastLog() {
				keys = append(keys, commit(t, db))
			}
			if n := len(keys) - before; n < 400 || !fs.Waiting() {
				t.Errorf("the last log began after %d commits; waiting: %v", n, fs.Waiting())
			}
			for range 200 {
				keys = append(keys, commit(t, db))
			}
			disk.SetFull(false)
			time.Sleep(time.Second)
			if fs.Restock(); fs.Waiting() || fs.LastLog() {
				t.Fatal("it has not recovered")
			}
		}
		must.Succeed(t, db.Close())
		db, _ = open(t, disk)
		defer db.Close()
		for _, key := range keys {
			_, value, err := db.Get(key)
			if err != nil {
				t.Fatalf("a key is lost: %v", err)
			}
			must.Succeed(t, value.Close())
		}
	})
}

func TestCompactionsAndCheckpointsDoNotWaitForRoom(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var tables atomic.Int64
		var disk *disktest.Disk
		disk = disktest.Wrap(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind != errorfs.OpCreate || !strings.HasSuffix(op.Path, ".sst") {
				return nil
			}
			n := tables.Add(1)
			disk.SetFull(n > 2 && n < 20) // after two flushes, for some attempts to compact them
			return nil
		})))
		db, fs := open(t, disk)
		defer db.Close()
		defer disk.SetFull(false)
		for range 2 {
			must.Succeed(t, db.Set([]byte("key"), nil, pebble.Sync))
			must.Succeed(t, db.Flush())
		}
		time.Sleep(5 * compactionPause / 2)
		if n := tables.Load() - 2; n != 3 || fs.Waiting() {
			t.Fatalf("there were %d attempts; waiting: %v", n, fs.Waiting())
		}
		if err := db.Checkpoint("checkpoint"); !NoSpace(err) {
			t.Errorf("making a checkpoint: %v", err)
		}
	})
}

func TestAStartGivesUpReservesOnlyIfItMust(t *testing.T) {
	mem := vfs.NewMem()
	disk := disktest.Wrap(mem)
	db, fs := open(t, disk)
	must.Succeed(t, db.Close())
	exists := func(reserve int64) bool {
		_, err := mem.Stat(fs.reserve(reserve))
		return err == nil
	}
	if err := forPebble(disk).MakeRoom(0); err != nil || !exists(2) {
		t.Errorf("with room: %v", err)
	}
	must.Succeed(t, mem.Remove(fs.smallReserve(0))) // or it would start within its reserves, and give up none
	needsOne := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFilePreallocate && exists(2) {
			return syscall.ENOSPC
		}
		return nil
	}))
	if err := forPebble(needsOne).MakeRoom(0); err != nil || !exists(1) {
		t.Errorf("with a little room: %v", err)
	}
	disk.SetFull(true)
	if err := forPebble(disk).MakeRoom(0); !NoSpace(err) {
		t.Errorf("with none: %v", err)
	}
}

func TestACopiedReserveIsMadeAgain(t *testing.T) {
	o := Options{FS: vfs.Default, Dir: t.TempDir(), MemTableSize: memTableSize}
	name := ForPebble(o).reserve(0)
	must.Succeed(t, os.WriteFile(name, nil, 0o600))
	ForPebble(o).Restock()
	if info, err := vfs.Default.Stat(name); err != nil || info.Sys().(*syscall.Stat_t).Blocks == 0 {
		t.Errorf("it holds no blocks: %v", err)
	}
}

// Whatever fills the disk may be a moment late in taking what has been freed.
func TestAMomentOfRoomDoesNotHideTheLastLog(t *testing.T) {
	mem := vfs.NewMem()
	must.Succeed(t, mem.MkdirAll("db", 0o700))
	disk := disktest.Wrap(mem)
	disk.SetFull(true)
	fs := forPebble(usageOf{disk, mem})
	mem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30})
	log, err := fs.Create("db/000001.log", vfs.WriteCategoryUnspecified)
	must.Succeed(t, err)
	defer log.Close()
	for _, free := range []uint64{0, someRoom, 0} {
		mem.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: free})
		if fs.Restock(); fs.LastLog() != (free == 0) {
			t.Errorf("with %d free, LastLog is %v", free, fs.LastLog())
		}
	}
}

type usageOf struct {
	vfs.FS
	mem *vfs.MemFS
}

func (fs usageOf) GetDiskUsage(path string) (vfs.DiskUsage, error) { return fs.mem.GetDiskUsage(path) }

func TestOnlyWhatHasChangedIsSynced(t *testing.T) {
	dir := t.TempDir()
	copied, longAgo := filepath.Join(dir, "copied"), time.Now().Add(-time.Hour)
	if err := errors.Join(os.WriteFile(copied, []byte("mail"), 0o600), os.Chtimes(copied, longAgo, longAgo)); err != nil { // as cp -a does
		t.Fatal(err)
	}
	for ago, want := range map[time.Duration]int{time.Minute: 2, -time.Minute: 0} {
		syncs := 0
		counted := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync {
				syncs++
			}
			return nil
		}))
		if err := SyncChanged(counted, dir, time.Now().Add(-ago)); err != nil || syncs != want {
			t.Errorf("since %v ago: %d syncs, want %d, with error %v", ago, syncs, want, err)
		}
	}
}

// Bug C13. Each commit writes the log's last block again, which takes room there.
func TestReserveLogsDoNotCountOnAFullBtrfs(t *testing.T) {
	dir := disktest.Mount(t, "btrfs", 512)
	fs := ForPebble(Options{FS: vfs.Default, Dir: dir, MemTableSize: memTableSize})
	fs.Restock()
	log := must.Get(fs.Create(dir+"/000001.log", vfs.WriteCategoryUnspecified))(t)
	defer log.Close()
	if fs.LastLog() {
		t.Error("changes are refused though there is room")
	}
	disktest.Fill(t, dir)
	if !fs.LastLog() {
		t.Error("changes are taken, and would wait for room")
	}
}
