package agent

import (
	"context"
	"testing"

	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/runner"
)

// Bug US7.
func TestAVolumeThatIsReadOnlyIsDead(t *testing.T) {
	path := t.TempDir()
	if err := unix.Mount("tmpfs", path, "tmpfs", 0, "size=1m"); err != nil {
		t.Skipf("this needs the right to mount: %v", err)
	}
	defer unix.Unmount(path, unix.MNT_DETACH)
	must.Succeed(t, labelVolume(path, "h1"))
	m := &machine{state: State(t.TempDir()), host: Host{Name: "h1", Volumes: []string{path}}, changed: newBell()}
	m.beginSurveys(t.Context())
	must.Await(t, "a sound volume", func() bool { return m.volume(0).Size > 0 && !m.volume(0).Dead })
	must.Succeed(t, unix.Mount("", path, "", unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	must.Await(t, "a dead one", func() bool { return m.volume(0).Dead })
}

type countedStarts struct {
	runner.Children
	starts int
}

func (r *countedStarts) Start(context.Context, runner.Process) error {
	r.starts++
	return nil
}

// Bug XS5.
func TestASideIsStartedAgainOnceItsVolumeIsBack(t *testing.T) {
	r, volume := new(countedStarts), t.TempDir()
	side := &tender{machine: &machine{host: Host{Name: "h1", Sides: 1}, runner: r}, pair: "p1", home: Home(t.TempDir()),
		place: place{Volume: volume}, copy: healing.Copy{State: healing.Stopped}, started: true}
	if side.start(t.Context()) == nil {
		t.Error("it says nothing of the volume")
	}
	must.Succeed(t, labelVolume(volume, "h1"))
	for range 2 {
		must.Succeed(t, side.start(t.Context()))
	}
	if r.starts != 1 {
		t.Errorf("it was started %d times", r.starts)
	}
}
