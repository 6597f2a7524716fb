package demo

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/runner"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	restartAfter = 10 * time.Second // long enough to try the other side alone
	readyTimeout = 2 * time.Minute
	logTail      = 1000
)

// side is one server, through all its restarts.
type side struct {
	name, dir string
	config    config.Config
	controls  string // their address
	pid       atomic.Int64
	wasReady  atomic.Bool
}

func (s *side) configFile() string { return filepath.Join(s.dir, "twinbox.toml") }
func (s *side) logFile() string    { return filepath.Join(s.dir, "log") }

// supervise keeps the server running until ctx ends. It fails if the server never comes up.
func (s *side) supervise(ctx context.Context, out io.Writer) error {
	for {
		how := s.run(ctx, out)
		if ctx.Err() != nil {
			return nil
		}
		if !s.wasReady.Load() {
			log, _ := os.ReadFile(s.logFile())
			return fmt.Errorf("%s did not start (%s); %s ends:\n%s", s.name, how, s.logFile(), log[max(0, len(log)-logTail):])
		}
		fmt.Fprintf(out, "%s has ended (%s; see %s), and starts again in %v.\n", s.name, how, s.logFile(), restartAfter)
		if !sleep.For(ctx, restartAfter) {
			return nil
		}
	}
}

// run runs the server once, and says how it ended.
func (s *side) run(ctx context.Context, out io.Writer) (how string) {
	log, err := os.OpenFile(s.logFile(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err.Error()
	}
	defer log.Close()
	cmd, err := runner.Child(ctx, runner.ThisProgram(), log, "serve", "--config", s.configFile(), "--demo", s.controls)
	if err != nil {
		return err.Error()
	}
	if err := cmd.Start(); err != nil {
		return err.Error()
	}
	if s.pid.Swap(int64(cmd.Process.Pid)) != 0 {
		fmt.Fprintf(out, "%s is back, as pid %d.\n", s.name, cmd.Process.Pid)
	}
	cmd.Wait()
	return cmd.ProcessState.String()
}

func (s *side) waitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	if (admin.Client{Address: s.config.Admin.Listen.Port()}).AwaitReady(ctx) != nil {
		return fmt.Errorf("%s is not ready after %v; see %s", s.name, readyTimeout, s.logFile())
	}
	s.wasReady.Store(true)
	return nil
}
