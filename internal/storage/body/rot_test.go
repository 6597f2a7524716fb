package body_test

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

func TestTheScrubFindsRotUnderALargeBodyThatIsCached(t *testing.T) {
	dir := disktest.Mount(t, "ext4", 512)
	s, data := bodytest.Open(t, vfs.Default, dir), bodytest.Noise(2*body.Small)
	id := s.Deliver(data)
	must.Succeed(t, s.Get(id))
	disktest.Rot(t, dir, data[1000:1032])
	if !slices.Contains(scrub(t, s), id) {
		t.Error("the scrub calls the body sound")
	}
}

func TestTheCopyThatARepairReplacedIsCollectedAfterARestart(t *testing.T) {
	fs, data := vfs.NewMem(), bodytest.Noise(2*body.Small)
	s := bodytest.Open(t, fs, "")
	id := s.Deliver(data)
	must.Succeed(t, s.Collect(t.Context()))
	s.Pause()
	s.Flip(data[1000:1032])
	expect(t, s.Verify(id), body.ErrDamaged)
	s.Deliver(data)
	s.Stop()

	s = bodytest.Open(t, fs, "")
	must.Succeed(t, s.Collect(t.Context()))
	must.Succeed(t, s.Get(id))
	if files := s.Segments(); len(files) != 1 {
		t.Errorf("one body lies in %v", files)
	}
}
