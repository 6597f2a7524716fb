package pair

import (
	"cmp"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what a server has cost, over all its processes. For a rival, memory
// is a sum that counts shared pages many times.
type Usage struct {
	CPU     time.Duration // user and system
	RSS     int64         // bytes, now
	PeakRSS int64
	Read    int64 // bytes that it had the disk read
	Asked   int64 // bytes that it read, from the page cache and sockets too
}

// then adds the usage of a later run.
func (u Usage) then(later Usage) Usage {
	return Usage{CPU: u.CPU + later.CPU, RSS: later.RSS, PeakRSS: max(u.PeakRSS, later.PeakRSS), Read: u.Read + later.Read, Asked: u.Asked + later.Asked}
}

// A process is one run of a server, and leads a process group. A nil one has
// used nothing and isn't running.
type process struct {
	pid       int
	forks     bool
	dismissed atomic.Bool // we told it to end
	ended     chan struct{}
	state     *os.ProcessState // set before ended is closed

	mu   sync.Mutex
	most Usage // the highest CPU and PeakRSS seen
}

func startProcess(cmd *exec.Cmd, forks bool, cores []int, slow SlowSyncs) (*process, error) {
	cmd.SysProcAttr = cmp.Or(cmd.SysProcAttr, new(syscall.SysProcAttr))
	cmd.SysProcAttr.Setpgid, cmd.SysProcAttr.Pdeathsig = true, syscall.SIGKILL
	p := &process{forks: forks, ended: make(chan struct{})}
	started := make(chan error)
	go func() {
		// Pdeathsig fires when the thread that forked ends, so keep that thread.
		// It is never unlocked, as it may have been confined to the server's cores.
		runtime.LockOSThread()
		err := slow.impose()
		if err == nil {
			err = startOn(cmd, cores)
		}
		if err != nil {
			started <- err
			return
		}
		p.pid = cmd.Process.Pid
		started <- nil
		cmd.Wait()
		p.state = cmd.ProcessState
		p.note(Usage{CPU: p.state.UserTime() + p.state.SystemTime()})
		// Children that outlive it would hold its ports and write to its disk.
		for p.forks && len(p.members()) > 0 {
			p.signalAll(syscall.SIGKILL)
			time.Sleep(time.Millisecond)
		}
		close(p.ended)
	}()
	return p, <-started
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

// dismiss tells the leader to end, after a last look at what it has used.
func (p *process) dismiss(signal syscall.Signal) {
	p.usage()
	p.dismissed.Store(true)
	syscall.Kill(p.pid, signal)
}

func (p *process) signalAll(signal syscall.Signal) {
	if p.running() {
		syscall.Kill(-p.pid, signal)
	}
}

// members returns the group's living processes.
func (p *process) members() (found []procfs.ProcStat) {
	candidates := procfs.Procs{}
	if p.forks {
		candidates, _ = procfs.AllProcs()
	} else if leader, err := procfs.NewProc(p.pid); err == nil {
		candidates = append(candidates, leader)
	}
	for _, candidate := range candidates {
		if stat, err := candidate.Stat(); err == nil && stat.PGRP == p.pid && stat.State != "Z" {
			found = append(found, stat)
		}
	}
	return found
}

// frozen reports whether every thread has stopped. One may be finishing a write
// well after SIGSTOP was sent.
func (p *process) frozen() bool {
	for _, member := range p.members() {
		threads, _ := procfs.AllThreads(member.PID)
		for _, thread := range threads {
			if stat, err := thread.Stat(); err == nil && stat.State != "T" {
				return false
			}
		}
	}
	return true
}

func (p *process) usage() Usage {
	if p == nil {
		return Usage{}
	}
	if !p.running() {
		return p.note(Usage{})
	}
	const tick = 10 * time.Millisecond // USER_HZ, see proc_pid_stat(5)
	var now Usage
	for _, member := range p.members() {
		// The last two cover the children that it has waited for.
		now.CPU += tick * time.Duration(int(member.UTime+member.STime)+member.CUTime+member.CSTime)
		if proc, err := procfs.NewProc(member.PID); err == nil {
			status, _ := proc.NewStatus() // zero if it has just ended
			now.RSS += int64(status.VmRSS)
			now.PeakRSS += int64(status.VmHWM)
			io, _ := proc.IO()
			now.Read += int64(io.ReadBytes)
			now.Asked += int64(io.RChar)
		}
	}
	return p.note(now)
}

// note keeps CPU and PeakRSS from falling when processes end.
func (p *process) note(now Usage) Usage {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.most = Usage{CPU: max(p.most.CPU, now.CPU), RSS: now.RSS, PeakRSS: max(p.most.PeakRSS, now.PeakRSS), Read: max(p.most.Read, now.Read), Asked: max(p.most.Asked, now.Asked)}
	return p.most
}
