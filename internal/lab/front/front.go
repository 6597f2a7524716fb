// Package front runs what stands between clients and the servers: `twinbox route`, and a real Postfix and nginx.
package front

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	startPatience = 5 * time.Minute // a router has to load the directory
	stopPatience  = 10 * time.Second
)

// A program runs in the background until Close, or until this process dies.
type program struct {
	cmd    *exec.Cmd
	output strings.Builder // to be read once it has ended
	ended  chan struct{}
}

func launch(cmd *exec.Cmd) (*program, error) {
	p := &program{cmd: cmd, ended: make(chan struct{})}
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = &p.output, &p.output, time.Second
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	started := make(chan error)
	go func() {
		runtime.LockOSThread() // Pdeathsig fires when the thread that forked ends
		defer close(p.ended)
		err := cmd.Start()
		if started <- err; err == nil {
			_ = cmd.Wait() // its output says more
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

// await returns once ready has no complaint. If that doesn't come, it stops the program.
func (p *program) await(ctx context.Context, ready func() error) error {
	ctx, cancel := context.WithTimeout(ctx, startPatience)
	defer cancel()
	for {
		err := ready()
		if err == nil {
			return nil
		}
		select {
		case <-p.ended:
			cancel()
		default:
		}
		if !sleep.For(ctx, 20*time.Millisecond) {
			return fmt.Errorf("%s did not come up: %w\n%s", p.cmd.Path, err, p.Close())
		}
	}
}

// Close stops the program, and returns all that it has printed.
func (p *program) Close() string {
	_ = p.cmd.Process.Signal(syscall.SIGTERM) // it may have ended
	select {
	case <-p.ended:
	case <-time.After(stopPatience):
		_ = p.cmd.Process.Kill()
		<-p.ended
	}
	return p.output.String()
}

// PID is its process's.
func (p *program) PID() int { return p.cmd.Process.Pid }

// Signal sends it one.
func (p *program) Signal(s os.Signal) error { return p.cmd.Process.Signal(s) }

// Usage says what it has used so far.
func (p *program) Usage() (pair.Usage, error) {
	process, err := procfs.NewProc(p.cmd.Process.Pid)
	if err != nil {
		return pair.Usage{}, err
	}
	stat, err := process.Stat()
	return pair.Usage{CPU: time.Duration(stat.CPUTime() * float64(time.Second)), RSS: int64(stat.ResidentMemory())}, err
}
