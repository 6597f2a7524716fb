package pair

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// A StandIn is a pair's third machine: a `twinbox stand-in`, through all its restarts. It is for one goroutine.
type StandIn struct {
	Address, Metrics        string
	Dir, PairsFile, LogFile string

	program string
	env     []string
	process *process
}

// addStandIn comes before the sides are configured.
func (p *Pair) addStandIn(t *twinbox, dir string, env []string) error {
	dir = filepath.Join(dir, "stand-in")
	p.StandIn = &StandIn{Dir: dir, PairsFile: dir + ".pairs", LogFile: dir + ".log", program: t.program, env: env}
	err := p.ports.Reserve(&p.StandIn.Address, &p.StandIn.Metrics)
	t.standIn = p.StandIn.Address
	return err
}

// enrol does what the manual has an operator do.
func (s *StandIn) enrol(side *Server) error {
	line, err := side.Command(context.Background(), "stand-in", "enrol", "lab")
	if err != nil {
		return fmt.Errorf("enrolling the pair with its stand-in: %w: %s", err, line)
	}
	return os.WriteFile(s.PairsFile, line, 0o600)
}

// Start waits until it listens. If it is running already, it does only that.
func (s *StandIn) Start(ctx context.Context) error {
	if !s.process.running() {
		log, err := os.OpenFile(s.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
		if err != nil {
			return err
		}
		defer log.Close()
		cmd := exec.Command(s.program, "stand-in", "--dir", s.Dir, "--pairs", s.PairsFile, "--listen", s.Address, "--metrics", s.Metrics)
		cmd.Stdout, cmd.Stderr, cmd.Env = log, log, append(cmd.Environ(), s.env...)
		if s.process, err = startProcess(cmd, false, nil, SlowSyncs{}); err != nil {
			return fmt.Errorf("starting the stand-in: %w", err)
		}
	}
	for ; ; time.Sleep(pollEvery) {
		c, err := new(net.Dialer).DialContext(ctx, "tcp", s.Address)
		if err == nil {
			return c.Close()
		} else if ctx.Err() != nil || !s.process.running() {
			return fmt.Errorf("the stand-in is not ready: %w; its log has:\n%s", err, s.Log())
		}
	}
}

// Err is nil unless there is a stand-in, and it has ended without Kill.
func (s *StandIn) Err() error {
	if s == nil || s.process == nil || s.process.running() || s.process.dismissed.Load() {
		return nil
	}
	return fmt.Errorf("the stand-in ended by itself (%v): see %s", s.process.state, s.LogFile)
}

// Kill sends SIGKILL and waits.
func (s *StandIn) Kill() { s.process.kill() }

// Pause freezes it, and returns once it has stopped.
func (s *StandIn) Pause() { s.process.pause() }

// Resume undoes Pause.
func (s *StandIn) Resume() { s.process.signalAll(syscall.SIGCONT) }

// Log returns all that it has written.
func (s *StandIn) Log() string {
	text, _ := os.ReadFile(s.LogFile) // there is none before the first start
	return string(text)
}
