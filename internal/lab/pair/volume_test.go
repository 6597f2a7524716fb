package pair

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/wire"
)

func TestAVolumeSlowsHangsAndLosesPower(t *testing.T) {
	s := newServer(wire.A, t.TempDir(), nil, nil)
	if err := s.MountVolume(); err != nil {
		t.Skip(err)
	}
	v := s.Volume
	defer v.remove()
	// write syncs ten blocks one by one, in a process that is under the limits.
	write := func(name string) <-chan error {
		cmd := exec.Command("dd", "bs=4k", "count=10", "iflag=fullblock", "oflag=dsync", "of="+filepath.Join(v.Path, name))
		input := must.Get(cmd.StdinPipe())(t)
		must.Succeed(t, cmd.Start())
		must.Succeed(t, v.admit(cmd.Process.Pid))
		must.Get(input.Write(make([]byte, 40<<10)))(t)
		done := make(chan error, 1)
		go func() { done <- cmd.Wait() }()
		return done
	}

	must.Succeed(t, v.Limit(40))
	began := time.Now()
	must.Succeed(t, <-write("slow"))
	took := time.Since(began)
	t.Logf("a sync takes %v at 40 operations a second", took/10)
	if took < 20*time.Second/40 { // each is the block and the journal, at the least
		t.Errorf("ten syncs took only %v", took)
	}

	must.Succeed(t, v.Limit(0))
	must.Succeed(t, v.Hang(true))
	done := write("hung")
	select {
	case <-done:
		t.Fatal("a hung disk took a write")
	case <-time.After(500 * time.Millisecond):
	}
	must.Succeed(t, v.Hang(false))
	must.Succeed(t, <-done)

	must.Succeed(t, os.WriteFile(filepath.Join(v.Path, "unsynced"), []byte("x"), 0o600))
	must.Succeed(t, v.CutPower())
	if text, _ := os.ReadFile(filepath.Join(v.Path, "unsynced")); len(text) > 0 {
		t.Error("a write that was never synced has survived a power cut")
	}
	if text := must.Get(os.ReadFile(filepath.Join(v.Path, "hung")))(t); len(text) != 40<<10 {
		t.Errorf("only %d synced bytes have survived a power cut", len(text))
	}
}

func TestAVolumeComesBackThoughAnotherNamespaceHasItMounted(t *testing.T) {
	s := newServer(wire.A, t.TempDir(), nil, nil)
	if err := s.MountVolume(); err != nil {
		t.Skip(err)
	}
	defer s.Volume.remove()
	bystander := exec.Command("cat")
	bystander.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	input := must.Get(bystander.StdinPipe())(t)
	must.Succeed(t, bystander.Start())
	defer bystander.Wait()
	defer input.Close()

	must.Succeed(t, s.Volume.CutPower())
	must.Succeed(t, os.WriteFile(filepath.Join(s.Volume.Path, "afterwards"), []byte("x"), 0o600))
}
