package pair

import (
	"fmt"
	"os"
	"path/filepath"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SlowSyncs is what to add to a server's syncs. Each is held up by itself, as by a disk across a network.
type SlowSyncs struct {
	All time.Duration
	// Volume is added again for the folders of bodies, and the files in them.
	Volume time.Duration
}

// The kernel's seccomp_notif and seccomp_notif_resp.
type (
	heldCall struct {
		id         uint64
		pid, flags uint32
		number     int32
		arch       uint32
		address    uint64
		args       [6]uint64
	}
	callsAnswer struct {
		id    uint64
		value int64
		errno int32
		flags uint32
	}
)

// impose affects the caller's thread, which must be locked for good, and whatever that starts.
func (s SlowSyncs) impose() error {
	if s == (SlowSyncs{}) {
		return nil
	}
	const equals = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS}, // the call's number
		{Code: equals, K: unix.SYS_FSYNC, Jt: 2},
		{Code: equals, K: unix.SYS_FDATASYNC, Jt: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_USER_NOTIF},
	}
	if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
		return err
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	listener, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER,
		unix.SECCOMP_FILTER_FLAG_NEW_LISTENER|unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return fmt.Errorf("slowing syncs needs Linux 5.19, with seccomp: %w", errno)
	}
	_ = unix.IoctlSetInt(int(listener), unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP) // since Linux 6.6; it only saves time
	go s.serve(os.NewFile(listener, "syncs"))
	return nil
}

// serve returns once the server and the thread that started it have ended. The collector closes the listener, after the last answer.
func (s SlowSyncs) serve(listener *os.File) {
	for {
		ready := []unix.PollFd{{Fd: int32(listener.Fd()), Events: unix.POLLIN}}
		if _, err := unix.Poll(ready, -1); err == unix.EINTR {
			continue
		} else if ready[0].Revents&unix.POLLIN == 0 {
			return
		}
		var call heldCall
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener.Fd(), unix.SECCOMP_IOCTL_NOTIF_RECV, uintptr(unsafe.Pointer(&call))); errno != 0 {
			continue // a signal has come first, and the call will be made again
		}
		release := func() {
			answer := callsAnswer{id: call.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
			for errno := unix.EINTR; errno == unix.EINTR; { // any other says that the server has been killed
				_, _, errno = unix.Syscall(unix.SYS_IOCTL, listener.Fd(), unix.SECCOMP_IOCTL_NOTIF_SEND, uintptr(unsafe.Pointer(&answer)))
			}
		}
		if delay := s.delayOf(call); delay > 0 {
			time.AfterFunc(delay, release)
		} else {
			release()
		}
	}
}

func (s SlowSyncs) delayOf(call heldCall) time.Duration {
	path, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", call.pid, call.args[0]))
	if filepath.Base(path) == "bodies" || filepath.Base(filepath.Dir(path)) == "bodies" {
		return s.All + s.Volume
	}
	return s.All
}
