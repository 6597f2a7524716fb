package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

func TestInitsFilesAreOnTheDiskWhenItEnds(t *testing.T) {
	dir := disktest.Mount(t, "ext4", 512)
	must.Succeed(t, initCommand{HostA: "a.test", HostB: "b.test", Dir: filepath.Join(dir, "pair")}.Run())
	image := must.Get(os.ReadFile(disktest.Image(t, dir)))(t)
	for _, name := range []string{"a/pair.key", "a/passwd", "a/twinbox.toml", "b/twinbox.toml"} {
		if !bytes.Contains(image, must.Get(os.ReadFile(filepath.Join(dir, "pair", name)))(t)) {
			t.Errorf("%s is only in the cache", name)
		}
	}
}
