package pair

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	volumeSize = 64 << 30 // sparse
	cgroups    = "/sys/fs/cgroup"

	// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH: stop at once, and write nothing more.
	ext4Shutdown, ext4NoLogFlush = 0x8004587d, 2
)

// A Volume is a disk of a server's own, which can be slowed, hung, or left without
// power while the server runs, unknown to it. It is ext4 on a loop device, and
// the kernel's cgroups hold back its requests. It is for one goroutine.
type Volume struct {
	// Path is where it is mounted.
	Path string

	server *Server
	image  string
	cgroup string // holds the server, and the kernel's thread that writes the journal
	v1     bool   // of cgroups
	device string // major:minor
	iops   int    // zero for no limit
	hung   bool
}

// MountVolume moves the data folder to a new Volume. It takes root, and mkfs.ext4.
// Call it before the first start, and then Configure. Pair.Close unmounts it.
func (s *Server) MountVolume() error {
	v := &Volume{server: s, Path: filepath.Join(s.Dir, "disk"), image: filepath.Join(s.Dir, "disk.img")}
	if err := v.create(); err != nil {
		v.remove()
		return fmt.Errorf("a disk that can be slowed needs root, mkfs.ext4, a loop device and the cgroup controller for I/O: %w", err)
	}
	s.Volume, s.Data = v, filepath.Join(v.Path, "data")
	return nil
}

func (v *Volume) create() (err error) {
	parent := filepath.Join(cgroups, "blkio")
	_, err = os.Stat(parent)
	if v.v1 = err == nil; !v.v1 {
		parent = cgroups
	}
	if v.cgroup, err = os.MkdirTemp(parent, "twinlab"); err != nil {
		return err
	}
	if err := errors.Join(os.MkdirAll(v.Path, 0o755), os.WriteFile(v.image, nil, 0o600), os.Truncate(v.image, volumeSize)); err != nil {
		return err
	}
	// The image is all zeros already, so nothing need be written in the background.
	if err := run("mkfs.ext4", "-q", "-m0", "-E", "lazy_journal_init=1", v.image); err != nil {
		return err
	}
	return v.mount()
}

func (v *Volume) mount() error {
	if err := run("mount", "-o", "loop,noinit_itable", v.image, v.Path); err != nil {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Stat(v.Path, &stat); err != nil {
		return err
	}
	v.device = fmt.Sprintf("%d:%d", unix.Major(stat.Dev), unix.Minor(stat.Dev))
	device, err := os.Readlink("/sys/dev/block/" + v.device)
	if err != nil {
		return err
	}
	text, err := os.ReadFile(filepath.Join("/sys/fs/ext4", filepath.Base(device), "journal_task"))
	if err != nil {
		return err
	}
	journal, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err != nil {
		return err
	}
	return errors.Join(v.admit(journal), v.apply(v.iops, v.hung))
}

// admit puts a process under the volume's limits.
func (v *Volume) admit(pid int) error { return v.write("cgroup.procs", strconv.Itoa(pid)) }

func (v *Volume) write(file, text string) error {
	return os.WriteFile(filepath.Join(v.cgroup, file), []byte(text), 0o644)
}

// Limit allows so many reads a second, and so many writes. Zero lifts the limit.
func (v *Volume) Limit(iops int) error {
	v.iops = iops
	return v.apply(v.iops, v.hung)
}

// Hang holds back every read and write, or lets them go again.
func (v *Volume) Hang(hung bool) error {
	v.hung = hung
	return v.apply(v.iops, v.hung)
}

func (v *Volume) apply(iops int, hung bool) error {
	bytes := 0
	if hung {
		bytes = 2 // a second, the least that the kernel takes: half an hour for a block
	}
	if v.v1 {
		var err error
		for file, limit := range map[string]int{"read_iops": iops, "write_iops": iops, "read_bps": bytes, "write_bps": bytes} {
			err = errors.Join(err, v.write("blkio.throttle."+file+"_device", fmt.Sprint(v.device, " ", limit)))
		}
		return err
	}
	limits := fmt.Sprintf("%s riops=%[2]d wiops=%[2]d rbps=%[3]d wbps=%[3]d", v.device, iops, bytes)
	return v.write("io.max", strings.ReplaceAll(limits, "=0", "=max"))
}

// CutPower kills the server, and loses all that it had not synced. The limits stay.
func (v *Volume) CutPower() error {
	root, err := os.Open(v.Path)
	if err != nil {
		return err
	}
	if p := v.server.latest(); p.running() {
		p.dismiss(syscall.SIGKILL)
	}
	// A process can't end while it waits for the disk.
	err = errors.Join(unix.IoctlSetPointerInt(int(root.Fd()), ext4Shutdown, ext4NoLogFlush), root.Close(), v.apply(0, false))
	v.server.Kill()
	if err = errors.Join(err, unix.Unmount(v.Path, 0)); err != nil {
		return fmt.Errorf("cutting the power of side %v: %w", v.server.Side, err)
	}
	if err := v.leaveHeldImage(); err != nil {
		return err
	}
	return v.mount()
}

// leaveHeldImage goes on with a copy, if the dead file system is still mounted elsewhere. Any process
// that has made a mount namespace meanwhile has it, and mounting the same image would bring it back.
func (v *Volume) leaveHeldImage() error {
	devices, err := exec.Command("losetup", "--associated", v.image).Output()
	if err != nil || len(devices) == 0 {
		return err
	}
	if err := run("cp", "--sparse=always", v.image, v.image+".new"); err != nil {
		return err
	}
	return os.Rename(v.image+".new", v.image)
}

// remove ends the server, and clears up as much of the volume as there is.
func (v *Volume) remove() {
	if v.device != "" {
		_ = v.apply(0, false) // there is nothing more to try
	}
	v.server.Kill()
	if unix.Unmount(v.Path, 0) != nil { // somebody is in it, or it was never mounted
		_ = unix.Unmount(v.Path, unix.MNT_DETACH)
	}
	os.Remove(v.image)
	os.Remove(v.cgroup)
}

func run(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return nil
}
