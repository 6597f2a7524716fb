package server

import (
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/support/openfiles"
)

type port struct {
	net.Listener // nil until it is opened, and for good if it has no address

	key         string          // in the configuration
	rules       config.Listener // as at the start
	latest      func() config.Listener
	familiar    func(net.Addr) bool
	implicitTLS bool
}

// readersServer is IMAP's or POP3's.
type readersServer interface {
	Serve(net.Listener) error
	ServeTLS(net.Listener) error
}

func (p *port) serve(srv readersServer) error {
	if p.implicitTLS {
		return srv.ServeTLS(p.fair())
	}
	return srv.Serve(p.fair())
}

func (p *port) fair() net.Listener { return listen.Fair(p, p.familiar) }

func (s *Server) familiar(from net.Addr) bool { return s.fairness.Familiar(auth.Origin(from)) }

type ports struct {
	lmtp, admin, peer *port
	sasl, policy      *port
	sieve             *port
	imap, pop3        []*port // plain, with implicit TLS, or both
	log               *slog.Logger
}

func (s *Server) ports() ports {
	return ports{
		lmtp:   s.port("lmtp.listen", func(c *config.Config) config.Listener { return c.LMTP.Listener }),
		imap:   s.readersPorts("imap", func(c *config.Config) config.IMAP { return c.IMAP }),
		pop3:   s.readersPorts("pop3", func(c *config.Config) config.IMAP { return config.IMAP(c.POP3) }),
		sasl:   s.port("sasl.listen", func(c *config.Config) config.Listener { return c.SASL.Listener }),
		policy: s.port("quota.listen", func(c *config.Config) config.Listener { return c.Quota.Listener }),
		sieve:  s.port("sieve.listen", func(c *config.Config) config.Listener { return c.Sieve.Listener }),
		// Commands come from loopback even where that is not trusted, and prove their key.
		admin: s.port("admin.listen", func(c *config.Config) config.Listener {
			rules := c.Admin.Listener
			rules.Allow = slices.Concat(rules.Allow, config.Loopback())
			return rules
		}),
		// The key guards this one, wherever the peer or a forwarder connects from.
		peer: s.port("peer.listen", func(c *config.Config) config.Listener {
			return config.Listener{Listen: c.Peer.Listen, Allow: config.Everyone()}
		}),
		log: s.log,
	}
}

func (s *Server) port(key string, rules func(*config.Config) config.Listener) *port {
	return &port{key: key, rules: rules(s.config), familiar: s.familiar, latest: func() config.Listener { return rules(s.latest.Load()) }}
}

func (s *Server) readersPorts(name string, table func(*config.Config) config.IMAP) []*port {
	rules := func(c *config.Config) config.Listener { return table(c).Listener }
	plain, secure := s.port(name+".listen", rules), s.port(name+".listen_tls", rules)
	secure.rules.Listen, secure.implicitTLS = table(s.config).ListenTLS, true
	return slices.DeleteFunc([]*port{plain, secure}, func(p *port) bool { return len(p.rules.Listen) == 0 })
}

func (ps ports) forClients() []*port {
	return slices.Concat([]*port{ps.lmtp, ps.sasl, ps.policy, ps.sieve}, ps.imap, ps.pop3, []*port{ps.admin})
}

func (ps ports) all() []*port { return append(ps.forClients(), ps.peer) }

// free returns an error for each address that clashes with another of ours, or that try refuses. It opens none.
func (ps ports) free(try func(address string) error) error {
	var taken []string
	return each(ps.all(), func(p *port) (problems error) {
		for _, address := range p.rules.Listen {
			if slices.ContainsFunc(taken, func(other string) bool { return clash(address, other) }) {
				problems = errors.Join(problems, fmt.Errorf("%s: %w by another key of the configuration", address, syscall.EADDRINUSE))
			} else if !strings.HasSuffix(address, ":0") {
				taken, problems = append(taken, address), errors.Join(problems, try(address))
			}
		}
		return problems
	})
}

// clash reports whether two addresses are the same, or one of them takes the other's port on every interface.
func clash(x, y string) bool {
	hostX, portX, _ := net.SplitHostPort(x)
	hostY, portY, _ := net.SplitHostPort(y)
	everywhere := func(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }
	samePort := portX != "" && portX == portY
	return x == y || samePort && (everywhere(hostX) || everywhere(hostY))
}

func (ps ports) open(some ...*port) error {
	return each(some, func(p *port) (err error) {
		if len(p.rules.Listen) == 0 {
			return nil
		}
		p.Listener, err = listen.Follow(p.rules, p.latest, ps.log)
		switch {
		case err != nil, p == ps.peer, p == ps.admin:
		case p == ps.lmtp, p == ps.sasl, p == ps.policy:
			p.Listener = listen.Budgeted(p.Listener, openfiles.MTA, ps.log)
		default:
			p.Listener = listen.Budgeted(p.Listener, openfiles.Client, ps.log)
		}
		return err
	})
}

func (ps ports) close() {
	for _, p := range ps.all() {
		if p.Listener != nil {
			p.Close()
		}
	}
}

// each tries every port, so that the operator hears of all problems at once.
func each(some []*port, try func(*port) error) (problems error) {
	for _, p := range some {
		if err := try(p); err != nil {
			problems = errors.Join(problems, fmt.Errorf("%s: %w", p.key, err))
		}
	}
	return problems
}
