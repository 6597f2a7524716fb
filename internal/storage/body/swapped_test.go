package body_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// Bug D73. The copy has the very same label.
func TestNoMailIsWrittenToACopyThatHidesAVolume(t *testing.T) {
	root := t.TempDir()
	data, swapped, other := t.TempDir(), filepath.Join(root, "1"), filepath.Join(root, "2")
	must.Succeed(t, os.Mkdir(swapped, 0o700))
	must.Succeed(t, os.Mkdir(other, 0o700))
	volumes := must.Get(volume.Survey(volume.Layout{FS: vfs.Default, Data: data, Volumes: []string{swapped, other}}))(t)
	must.Succeed(t, volumes.Lock())
	t.Cleanup(func() { must.Succeed(t, volumes.Unlock()) })
	must.Succeed(t, volumes.Stamp(1))
	s := bodytest.Open(t, vfs.Default, data, func(o *body.Options) { o.Volumes = volumes })

	hidden := filepath.Join(root, "hidden")
	must.Succeed(t, os.Rename(swapped, hidden))
	must.Succeed(t, os.CopyFS(swapped, os.DirFS(hidden)))
	for range 12 { // each gets a file, on a volume that is chosen by lot
		s.Deliver(bodytest.Noise(3 << 20))
	}
	if strays := must.Get(filepath.Glob(filepath.Join(swapped, volume.Folder, "*.seg")))(t); len(strays) > 0 {
		t.Errorf("%d messages lie on the copy", len(strays))
	}
}
