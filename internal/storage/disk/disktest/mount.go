package disktest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// Mount returns a small file system of a kind, on a disk with sectors of a size. It skips the test if this machine can't make or mount one.
func Mount(t testing.TB, kind string, sectorSize int, mkfsOptions ...string) (dir string) {
	t.Helper()
	run := func(fail func(string, ...any), program string, args ...string) string {
		out, err := exec.Command(program, args...).CombinedOutput()
		if err != nil {
			fail("%s %v: %v: %s", program, args, err, out)
		}
		return strings.TrimSpace(string(out))
	}
	image, dir := filepath.Join(t.TempDir(), "image"), t.TempDir()
	run(t.Skipf, "truncate", "-s", "320M", image)
	device := run(t.Skipf, "losetup", "--find", "--show", "--sector-size", strconv.Itoa(sectorSize), image)
	t.Cleanup(func() { run(t.Errorf, "losetup", "--detach", device) })
	run(t.Skipf, "mkfs."+kind, append(mkfsOptions, device)...)
	run(t.Skipf, "mount", "-t", kind, device, dir)
	t.Cleanup(func() { run(t.Errorf, "umount", "--lazy", dir) })
	return dir
}

// Fill takes every free block of such a file system.
func Fill(t testing.TB, dir string) {
	t.Helper()
	f, err := os.CreateTemp(dir, "filler")
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	for _, size := range []int{1 << 20, 4096, 4096} { // a sync gives back what was reserved in excess
		for err = f.Sync(); err == nil; {
			_, err = f.Write(make([]byte, size))
		}
		if !errors.Is(err, syscall.ENOSPC) {
			t.Fatal(err)
		}
	}
}
