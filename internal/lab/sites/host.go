package sites

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// A Host is a machine on a Switch.
type Host struct {
	*Site
	site string

	// The Switch's lock guards these.
	unplugged                bool
	sentUntil, receivedUntil time.Time // when its link is free again
}

// Start starts a command on the host. It is killed if this process dies.
func (h *Host) Start(cmd *exec.Cmd) error { return h.start(cmd) }

func (s *Site) start(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setpgid: true}
	return s.do(cmd.Start)
}

// Processes returns all that run on the host, whoever has started them there.
func (h *Host) Processes() []procfs.Proc {
	if h.thread == 0 { // it has no namespace
		return nil
	}
	return ProcessesIn(fmt.Sprintf("/proc/self/task/%d", h.thread))
}

// Kill returns when nothing runs on the host. All are frozen first, so that none sees another go.
func (h *Host) Kill() {
	for running := h.Processes(); len(running) > 0; running = h.Processes() {
		for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
			for _, p := range running {
				_ = syscall.Kill(p.PID, signal) // it may have ended
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
}

// ProcessesIn returns those, but this one, that share a network namespace with the thread that has this folder in /proc.
func ProcessesIn(thread string) (found []procfs.Proc) {
	ours, err := os.Readlink(thread + "/ns/net")
	if err != nil {
		return nil
	}
	all, _ := procfs.AllProcs() // we have just read /proc
	for _, p := range all {
		if theirs, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/net", p.PID)); theirs == ours && p.PID != os.Getpid() {
			found = append(found, p)
		}
	}
	return found
}
