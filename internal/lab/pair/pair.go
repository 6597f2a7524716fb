// Package pair runs a Twinbox, Dovecot or Cyrus pair as real processes, with a wire
// between them that the caller controls. It imports nothing of the server, so
// it can run any release. It needs Linux.
package pair

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/lab/sites"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Password is every user's.
const Password = "secret"

// User names the i'th user, from zero.
func User(i int) string { return fmt.Sprintf("u%d@example.test", i) }

// Options describe a pair.
type Options struct {
	// Dir holds all of its files. It is created, and never removed.
	Dir string
	// Program is the twinbox program. Dovecot runs the installed Dovecot 2.3 instead, and Cyrus the unpacked Cyrus 3.6.
	Program string
	Dovecot bool
	Cyrus   bool
	// OneMaster has Cyrus replicate only from a to b, as it was designed to. Side b must then only be read.
	OneMaster bool
	// Users is the number of accounts.
	Users int
	// Config is more configuration for both sides; see Server.Configure.
	Config string
	// Env is added to the servers' environment, as "NAME=value".
	Env []string
	// StandIn gives a Twinbox pair of 1.3.0 or later a third machine.
	StandIn bool
	// Line, if set, puts each Twinbox in a site of its own, with that in place of the wire. Only IMAP, LMTP and the admin port can be reached.
	Line *sites.Line
}

// A product is what differs between Twinbox and its rivals.
type product interface {
	config(s *Server, extra string) ([]byte, error)
	// command readies the server's folders, and returns how to run it in the foreground.
	command(s *Server) (*exec.Cmd, error)
	kick(ctx context.Context, s *Server) error
	// forks reports whether a server is more than one process.
	forks() bool
}

// A Pair is two servers and the wire between them.
type Pair struct {
	A, B *Server
	Wire *wire.Wire
	// StandIn is nil without Options.StandIn. Start starts it too, and Stop leaves it running.
	StandIn *StandIn
	// Accounts is the passwd file of both.
	Accounts string
	// Dovecot is as in Options.
	Dovecot bool

	ports ports.Held
	sites *sites.Network
}

// New writes a pair's files and reserves its ports. It starts no server.
func New(opts Options) (*Pair, error) {
	p := &Pair{Dovecot: opts.Dovecot}
	if err := p.prepare(opts); err != nil {
		p.Close()
		return nil, fmt.Errorf("preparing a pair in %s: %w", opts.Dir, err)
	}
	return p, nil
}

func (p *Pair) prepare(opts Options) error {
	dir, err := filepath.Abs(opts.Dir)
	if err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return err
	}
	p.Accounts = filepath.Join(dir, "passwd")
	var product product
	switch {
	case opts.Cyrus:
		product, err = newCyrus(dir, opts.OneMaster)
	case opts.Dovecot:
		product, err = newDovecot(p.Accounts, opts.Users)
	default:
		product, err = newTwinbox(opts.Program, p.Accounts, opts.Users)
	}
	if err != nil {
		return err
	}
	p.A = newServer(wire.A, dir, product, opts.Env)
	p.B = newServer(wire.B, dir, product, opts.Env)
	for _, s := range p.Servers() {
		if err := p.ports.Reserve(&s.IMAP, &s.IMAPS, &s.POP3, &s.POP3S, &s.LMTP, &s.Peer, &s.Admin, &s.Sieve); err != nil {
			return err
		}
	}
	if p.Wire, err = wire.New(p.A.Peer, p.B.Peer); err != nil {
		return err
	}
	p.A.dials, p.B.dials = p.Wire.Address(wire.A), p.Wire.Address(wire.B)
	if opts.Line != nil {
		if err := p.moveToSites(*opts.Line); err != nil {
			return err
		}
	}
	if t, ok := product.(*twinbox); ok && opts.StandIn {
		if err := p.addStandIn(t, dir, opts.Env); err != nil {
			return err
		}
		if opts.Line != nil {
			if err := p.each(func(s *Server) error { return s.Site.Reach(p.StandIn.Address) }); err != nil {
				return err
			}
		}
	}
	err = p.each(func(s *Server) error { return s.Configure(opts.Config) })
	if p.StandIn != nil && err == nil {
		return p.StandIn.enrol(p.A)
	}
	if c, ok := product.(*cyrus); ok && err == nil {
		return c.provision(p, opts.Users)
	}
	return err
}

func (p *Pair) moveToSites(line sites.Line) (err error) {
	p.sites, err = sites.New(line)
	if err != nil {
		return err
	}
	for _, s := range p.Servers() {
		s.Site = p.sites[s.Side]
		s.Peer = s.Site.Address + ":7070"
		err = errors.Join(err, s.Site.Forward(s.IMAP), s.Site.Forward(s.LMTP), s.Site.Forward(s.Admin))
	}
	p.A.dials, p.B.dials = p.B.Peer, p.A.Peer
	return err
}

// writeAccounts writes a passwd file, with rest after each password.
func writeAccounts(path string, users int, rest string) error {
	var text []byte
	for i := range users {
		text = fmt.Appendf(text, "%s:{PLAIN}%s%s\n", User(i), Password, rest)
	}
	return os.WriteFile(path, text, 0o644)
}

// Servers returns both sides, indexed by wire.Side.
func (p *Pair) Servers() [2]*Server { return [2]*Server{p.A, p.B} }

// each runs f for both sides at once.
func (p *Pair) each(f func(*Server) error) error {
	b := make(chan error)
	go func() { b <- f(p.B) }()
	return errors.Join(f(p.A), <-b)
}

// Start starts both sides, and waits until they are ready.
func (p *Pair) Start(ctx context.Context) error {
	if p.StandIn != nil {
		if err := p.StandIn.Start(ctx); err != nil {
			return err
		}
	}
	if err := p.each((*Server).Start); err != nil {
		return err
	}
	return p.each(func(s *Server) error { return s.WaitReady(ctx) })
}

// Stop stops both sides in good order.
func (p *Pair) Stop() error { return p.each((*Server).Stop) }

// Kick makes Dovecot replicate after an outage; it would wait five minutes
// otherwise. Both sides must be running. Twinbox needs no kick, and gets none.
func (p *Pair) Kick(ctx context.Context) error {
	return p.each(func(s *Server) error { return s.product.kick(ctx, s) })
}

// Part cuts the link, once status says that all mail is on both disks. Only then
// does a read prove that a side has a body: on a link it would ask its peer. It returns once both have seen the cut.
func (p *Pair) Part(ctx context.Context) error {
	err := watch.AwaitSafe(ctx, p.A.Admin)
	p.Wire.Cut()
	for _, s := range p.Servers() {
		for err == nil && s.Running() {
			var link watch.Link
			if link, err = watch.LinkOf(ctx, s.Admin); !link.Up {
				break
			}
			sleep.For(ctx, 5*time.Millisecond)
		}
	}
	return err
}

// Close kills what still runs, and frees the ports.
func (p *Pair) Close() {
	if p.Wire != nil { // without one, nothing was ever started
		for _, s := range p.Servers() {
			if s.Volume != nil {
				s.Volume.remove()
			}
			s.Kill()
		}
		p.Wire.Close()
	}
	if p.StandIn != nil {
		p.StandIn.Kill()
	}
	if p.sites != nil {
		p.sites.Close()
		p.sites = nil
	}
	p.ports.Release()
}
