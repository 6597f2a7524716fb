package disktest

import (
	"bytes"
	"os"
	"os/exec"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

// Rot spoils each copy of a passage on a disk from Mount, and leaves the file system's cache as it was.
func Rot(t testing.TB, dir string, passage []byte) {
	t.Helper()
	name := Image(t, dir)
	rest := must.Get(os.ReadFile(name))(t)
	if !bytes.Contains(rest, passage) {
		t.Fatal("the passage is not on the disk")
	}
	image := must.Get(os.OpenFile(name, os.O_WRONLY, 0))(t)
	defer image.Close()
	for at := bytes.LastIndex(rest, passage); at >= 0; at = bytes.LastIndex(rest[:at], passage) {
		must.Get(image.WriteAt([]byte{^passage[0]}, int64(at)))(t)
	}
}

// Image returns the file that holds a disk from Mount.
func Image(t testing.TB, dir string) string {
	t.Helper()
	ask := func(program string, args ...string) string {
		return strings.TrimSpace(string(must.Get(exec.Command(program, args...).Output())(t)))
	}
	return ask("losetup", "--noheadings", "--output", "BACK-FILE", ask("findmnt", "--noheadings", "--output", "SOURCE", dir))
}
