package witness

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

// Bug K9.
func TestTheWitnessTakesWithdrawalsThoughItsDiskHasFilledUp(t *testing.T) {
	dir := t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=1m"); err != nil {
		t.Skip("it needs to mount a tmpfs:", err)
	}
	defer func() { must.Succeed(t, syscall.Unmount(dir, syscall.MNT_DETACH)) }()
	path := filepath.Join(dir, "witness")
	w := must.Get(Open(vfs.Default, path, nil))(t)
	defer w.Close()
	must.Succeed(t, w.Write(protocol.Witness{Machine: 1}))
	if os.WriteFile(filepath.Join(dir, "filler"), make([]byte, 2<<20), 0o600) == nil {
		t.Fatal("the disk is not full")
	}
	must.Succeed(t, w.Write(protocol.Witness{Machine: 1, Withdrew: make([]merge.Withdrawal, MaxWithdrawals), Withdrawals: MaxWithdrawals}))
	if n := len(must.Get(Read(vfs.Default, path))(t).Withdrew); n != MaxWithdrawals {
		t.Errorf("it has %d", n)
	}
}

// Bug K9.
func TestTheWitnessLeavesASmallDiskRoomForTheFilesBesideIt(t *testing.T) {
	dir := t.TempDir()
	if err := syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=520k"); err != nil {
		t.Skip("it needs to mount a tmpfs:", err)
	}
	defer func() { must.Succeed(t, syscall.Unmount(dir, syscall.MNT_DETACH)) }()
	path := filepath.Join(dir, "witness")
	w := must.Get(Open(vfs.Default, path, nil))(t)
	defer w.Close()
	must.Succeed(t, w.Write(protocol.Witness{Machine: 1}))
	must.Succeed(t, os.WriteFile(path+".names", make([]byte, 128<<10), 0o600))
}

// Bug C13.
func TestTheWitnessIsRewrittenOnAFullBtrfs(t *testing.T) {
	dir := disktest.Mount(t, "btrfs", 512)
	made, copied := filepath.Join(dir, "made"), filepath.Join(dir, "copied")
	w := must.Get(Open(vfs.Default, made, nil))(t)
	defer w.Close()
	must.Succeed(t, w.Write(protocol.Witness{Machine: 1}))
	must.Succeed(t, os.WriteFile(copied, must.Get(os.ReadFile(made))(t), 0o600))
	older := must.Get(Open(vfs.Default, copied, &protocol.Witness{Machine: 1}))(t)
	defer older.Close()
	if kept := must.Get(Read(vfs.Default, copied))(t); kept == nil || kept.Machine != 1 {
		t.Fatalf("opening has made it %+v", kept)
	}
	disktest.Fill(t, dir)
	for _, w := range []*File{w, older} {
		for seen := (protocol.Witness{Machine: 2}); seen.Machine <= 20; seen.Machine++ {
			must.Succeed(t, w.Write(seen))
			must.Succeed(t, w.Sync())
		}
		if last := must.Get(Read(vfs.Default, w.path))(t); last.Machine != 20 {
			t.Errorf("%s has %+v", w.path, last)
		}
	}
}

func TestPowerLossAtAnyStepOfRemakingKeepsTheWitness(t *testing.T) {
	path := filepath.Join(t.TempDir(), "witness")
	must.Succeed(t, os.WriteFile(path, nil, 0o600)) // remake asks the real disk whether it is a link
	mem := vfs.NewCrashableMem()
	w := must.Get(Open(mem, path, nil))(t)
	defer w.Close()
	seen := protocol.Witness{Machine: 1, Withdrew: []merge.Withdrawal{7, 8}, Withdrawals: 2}
	must.Succeed(t, w.Write(seen))
	losePower := func(op errorfs.Op) error {
		for percent := 0; percent <= 100; percent += 10 {
			left := mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(uint64(op.Kind), uint64(percent)))})
			if kept := must.Get(Read(left, path))(t); kept == nil || kept.Machine != seen.Machine || !slices.Equal(kept.Withdrew, seen.Withdrew) {
				t.Fatalf("before %+v, with %d%% of what was not synced, it is %+v", op, percent, kept)
			}
		}
		return nil
	}
	old := w.file
	must.Succeed(t, w.remake(errorfs.Wrap(mem, errorfs.InjectorFunc(losePower))))
	if w.file == old {
		t.Fatal("it was not remade")
	}
	_ = losePower(errorfs.Op{})
}
