package runner

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/support/memory"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	killAfter = 15 * time.Second
	// The pause before another start doubles from the first of these to the second, while a child keeps ending within that.
	leastPause, longestPause = 250 * time.Millisecond, 8 * time.Second
)

// The files that a child has in its Home.
const (
	LogFile = "log"
	PidFile = "pid"
)

// Child returns a command for this program, or another, that ends with ctx or with the caller, however that dies. It must take --until-eof.
func Child(ctx context.Context, program string, log *os.File, args ...string) (*exec.Cmd, error) {
	cmd := exec.CommandContext(ctx, program, append(slices.Clone(args), "--until-eof")...)
	if program == ThisProgram() {
		cmd.Args[0] = os.Args[0]
	}
	cmd.Stdout, cmd.Stderr = log, log
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true} // Ctrl-C is the caller's to pass on
	lifeline, err := cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	cmd.Cancel, cmd.WaitDelay = lifeline.Close, killAfter
	return cmd, nil
}

// ThisProgram prefers a path that still works if the program's file is replaced or removed.
func ThisProgram() string {
	const running = "/proc/self/exe"
	if _, err := os.Stat(running); err == nil {
		return running
	}
	return os.Args[0]
}

// Children runs processes as the caller's user, so each can read the others' keys. They stop when the caller does.
type Children struct {
	Program string
	Log     *slog.Logger

	mu      sync.Mutex
	running map[string]*child
}

type child struct {
	stop    context.CancelFunc
	ended   chan struct{}
	process atomic.Pointer[os.Process]
}

// Prepare implements Runner.
func (*Children) Prepare(context.Context, Process) error { return nil }

// Command implements Runner.
func (r *Children) Command(ctx context.Context, _ Process, args ...string) (*exec.Cmd, error) {
	return exec.CommandContext(ctx, r.Program, args...), nil
}

// Remove implements Runner.
func (*Children) Remove(context.Context, Process) error { return nil }

// Start implements Runner.
func (r *Children) Start(_ context.Context, p Process) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.running[p.Name] != nil {
		return nil
	}
	if r.running == nil {
		r.running = map[string]*child{}
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &child{stop: stop, ended: make(chan struct{})}
	r.running[p.Name] = c
	go func() {
		defer close(c.ended)
		for pause := leastPause; ; pause = min(2*pause, longestPause) {
			began := time.Now()
			err := r.run(ctx, c, p)
			if time.Since(began) > longestPause {
				pause = leastPause
			}
			if ctx.Err() == nil {
				r.Log.Warn("a process has ended, and is started again", "process", p.Name, "error", err, "log", filepath.Join(p.Home, LogFile))
			}
			if !sleep.For(ctx, pause) {
				return
			}
		}
	}()
	return nil
}

// openLog waits for the end of any child that an earlier caller has left behind. The lock passes to a child with the file.
func openLog(ctx context.Context, p Process) (*os.File, error) {
	log, err := os.OpenFile(filepath.Join(p.Home, LogFile), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	for err == nil {
		if err = syscall.Flock(int(log.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err == nil {
			return log, nil
		} else if errors.Is(err, syscall.EWOULDBLOCK) && sleep.For(ctx, 10*time.Millisecond) {
			err = nil
		} else {
			log.Close()
		}
	}
	return nil, err
}

func (r *Children) run(ctx context.Context, c *child, p Process) error {
	if p.Mounted != nil {
		if err := p.Mounted(); err != nil {
			return err
		}
	}
	log, err := openLog(ctx, p)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd, err := Child(ctx, r.Program, log, p.Args...)
	if err != nil {
		return err
	}
	cmd.Env = append(cmd.Environ(), fmt.Sprint(memory.ShareVariable, "=", p.Memory))
	if err := cmd.Start(); err != nil {
		return err
	}
	c.process.Store(cmd.Process)
	pidFile := filepath.Join(p.Home, PidFile)
	_ = os.WriteFile(pidFile, fmt.Appendln(nil, cmd.Process.Pid), 0o600) // only people and tests read it
	defer os.Remove(pidFile)
	return cmd.Wait()
}

func (r *Children) find(name string) *child {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.running[name]
}

// Stop implements Runner.
func (r *Children) Stop(ctx context.Context, p Process) error {
	r.stop(p.Name)
	log, err := openLog(ctx, p)
	if err != nil {
		return err
	}
	return log.Close()
}

func (r *Children) stop(name string) {
	if c := r.find(name); c != nil {
		c.stop()
		<-c.ended
		r.mu.Lock()
		defer r.mu.Unlock()
		delete(r.running, name)
	}
}

// Reload implements Runner.
func (r *Children) Reload(_ context.Context, p Process) error {
	if c := r.find(p.Name); c != nil && c.process.Load() != nil {
		_ = c.process.Load().Signal(syscall.SIGHUP) // one that has ended reads all at its start
	}
	return nil
}

// Close implements Runner.
func (r *Children) Close() {
	r.mu.Lock()
	names := slices.Collect(maps.Keys(r.running))
	r.mu.Unlock()
	var stopping sync.WaitGroup
	for _, name := range names {
		stopping.Go(func() { r.stop(name) })
	}
	stopping.Wait()
}
