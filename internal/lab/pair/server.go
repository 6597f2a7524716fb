package pair

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/lab/sites"
	"twinbox.dev/twinbox/internal/lab/wire"
)

const (
	stopTimeout = time.Minute
	pollEvery   = 5 * time.Millisecond
)

// A Server is one side of a pair, through all its restarts. Its methods are
// safe for concurrent use.
type Server struct {
	Side wire.Side
	// Where it listens. These never change. A rival has nothing at Admin.
	IMAP, LMTP, Peer, Admin string
	// These are kept free for a configuration that sets imap.listen_tls, pop3.listen or pop3.listen_tls.
	IMAPS, POP3, POP3S string
	// Sieve is where ManageSieve listens, if the configuration has a [sieve] table.
	Sieve string
	// Dir holds the other four.
	Dir, Data, Witness, ConfigFile, LogFile string
	// Volume is nil unless MountVolume has been called.
	Volume *Volume
	// Site is nil without Options.Line.
	Site *sites.Site

	// Program, if set, runs in place of Options.Program, from its next start.
	Program string
	// Cores, if set, are the only ones that it runs on, from its next start.
	Cores []int
	// SlowSyncs holds from its next start too.
	SlowSyncs SlowSyncs

	dials   string
	product product
	env     []string

	mu      sync.Mutex
	process *process // the latest, which may have ended; nil before the first
	past    Usage    // of those before it
}

// NoDiskWarning, in a server's environment, keeps its status from depending on how full this machine's disk is. Options.Env overrides it.
const NoDiskWarning = "TWINBOX_DISK_WARNING=0"

func newServer(side wire.Side, pairDir string, product product, env []string) *Server {
	dir := filepath.Join(pairDir, side.String())
	return &Server{
		Side: side, Dir: dir, product: product, env: append([]string{NoDiskWarning}, env...),
		Data:       filepath.Join(dir, "data"),
		Witness:    filepath.Join(dir, "witness"),
		ConfigFile: filepath.Join(dir, "config"),
		LogFile:    filepath.Join(dir, "log"),
	}
}

// Configure writes the configuration for the next start, with extra in place of
// Options.Config. For Twinbox it is TOML, whose keys are added or take
// precedence, table by table. For a rival it is appended.
func (s *Server) Configure(extra string) error {
	text, err := s.product.config(s, extra)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(s.Data, 0o755); err != nil {
		return err
	}
	return os.WriteFile(s.ConfigFile, text, 0o644)
}

// Start launches the server, and doesn't wait for it to be ready.
func (s *Server) Start() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.process.running() {
		return fmt.Errorf("side %v is running already", s.Side)
	}
	cmd, err := s.product.command(s)
	if err != nil {
		return err
	}
	log, err := os.OpenFile(s.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	cmd.Env = append(cmd.Environ(), s.env...)
	next, err := startProcess(cmd, s.product.forks(), s.Cores, s.SlowSyncs)
	if err != nil {
		return fmt.Errorf("starting side %v: %w", s.Side, err)
	}
	s.past, s.process = s.past.then(s.process.usage()), next
	if s.Volume != nil {
		return s.Volume.admit(next.pid)
	}
	return nil
}

func (s *Server) latest() *process {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.process
}

// Running reports whether there is a process, paused or not.
func (s *Server) Running() bool { return s.latest().running() }

// Err is nil unless the latest process has ended without Stop or Kill.
func (s *Server) Err() error {
	p := s.latest()
	if p == nil || p.running() || p.dismissed.Load() {
		return nil
	}
	return s.failure(fmt.Errorf("ended by itself (%v)", p.state))
}

// failure adds what a reader needs to make sense of err.
func (s *Server) failure(err error) error {
	const tail = 2000
	log := s.Log()
	return fmt.Errorf("side %v %w; %s ends:\n%s", s.Side, err, s.LogFile, log[max(0, len(log)-tail):])
}

// Stop sends SIGTERM and waits. It is an error if the server doesn't exit with
// success, or had ended by itself.
func (s *Server) Stop() error {
	p := s.latest()
	if !p.running() {
		return s.Err()
	}
	p.dismiss(syscall.SIGTERM)
	p.signalAll(syscall.SIGCONT)
	select {
	case <-p.ended:
	case <-time.After(stopTimeout):
		s.Kill()
		return s.failure(fmt.Errorf("was killed, as it still ran %v after SIGTERM", stopTimeout))
	}
	if !p.state.Success() {
		return s.failure(fmt.Errorf("answered SIGTERM with %v", p.state))
	}
	return nil
}

// Kill sends SIGKILL and waits.
func (s *Server) Kill() { s.latest().kill() }

func (p *process) kill() {
	if p.running() {
		p.dismiss(syscall.SIGKILL)
		<-p.ended
	}
}

// Reload sends SIGHUP, and doesn't wait for its effect.
func (s *Server) Reload() { s.latest().signalAll(syscall.SIGHUP) }

// Pause freezes the server, and returns once it has stopped.
func (s *Server) Pause() { s.latest().pause() }

func (p *process) pause() {
	for ; p.running() && !p.frozen(); time.Sleep(time.Millisecond) {
		p.signalAll(syscall.SIGSTOP)
	}
}

// Resume undoes Pause.
func (s *Server) Resume() { s.latest().signalAll(syscall.SIGCONT) }

// WaitReady waits until the server greets over both LMTP and IMAP. It opens no
// mailbox, and says nothing about the link.
func (s *Server) WaitReady(ctx context.Context) error {
	for {
		err := errors.Join(greets(ctx, s.LMTP, "220"), greets(ctx, s.IMAP, "* OK"))
		switch {
		case err == nil:
			return nil
		case s.Err() != nil:
			return s.Err()
		case ctx.Err() != nil || !s.Running():
			return s.failure(fmt.Errorf("is not ready: %w", err))
		}
		time.Sleep(pollEvery)
	}
}

func greets(ctx context.Context, address, prefix string) error {
	c, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return err
	}
	defer c.Close()
	defer context.AfterFunc(ctx, func() { c.SetDeadline(time.Now()) })()
	line, err := bufio.NewReader(c).ReadString('\n')
	if err == nil && !strings.HasPrefix(line, prefix) {
		return fmt.Errorf("%s greets with %q", address, line)
	}
	return err
}

// Usage totals what the server has used, over all its restarts.
func (s *Server) Usage() Usage {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.past.then(s.process.usage())
}

// LatestUsage is what it has used since its last start.
func (s *Server) LatestUsage() Usage { return s.latest().usage() }

// Log returns all that the server has written, over all its restarts.
func (s *Server) Log() string {
	text, _ := os.ReadFile(s.LogFile) // there is none before the first start
	return string(text)
}
