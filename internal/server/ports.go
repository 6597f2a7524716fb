package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strings"
	"syscall"

	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/server/config"
)

type port struct {
	net.Listener // nil until it is opened, and for good if it has no address

	key   string // in the configuration
	rules config.Listener
	tls   *tls.Config // if it is implicit
}

type ports struct {
	lmtp, admin, peer *port
	sasl, policy      *port
	sieve             *port
	imap, pop3        []*port // plain, with implicit TLS, or both
	log               *slog.Logger
}

func (s *Server) ports() ports {
	c := s.config
	return ports{
		lmtp:   &port{key: "lmtp.listen", rules: c.LMTP.Listener},
		imap:   s.readersPorts("imap", c.IMAP),
		pop3:   s.readersPorts("pop3", config.IMAP(c.POP3)),
		sasl:   &port{key: "sasl.listen", rules: c.SASL.Listener},
		policy: &port{key: "quota.listen", rules: c.Quota.Listener},
		sieve:  &port{key: "sieve.listen", rules: c.Sieve.Listener},
		admin:  &port{key: "admin.listen", rules: c.Admin.Listener},
		// The key guards this one, wherever the peer or a forwarder connects from.
		peer: &port{key: "peer.listen", rules: config.Listener{Listen: c.Peer.Listen, Allow: config.Everyone()}},
		log:  s.log,
	}
}

func (s *Server) readersPorts(table string, c config.IMAP) []*port {
	secure := c.Listener
	secure.Listen = c.ListenTLS
	both := []*port{{key: table + ".listen", rules: c.Listener}, {key: table + ".listen_tls", rules: secure, tls: s.tls}}
	return slices.DeleteFunc(both, func(p *port) bool { return len(p.rules.Listen) == 0 })
}

func (ps ports) forClients() []*port {
	return slices.Concat([]*port{ps.lmtp, ps.sasl, ps.policy, ps.sieve}, ps.imap, ps.pop3, []*port{ps.admin})
}

func (ps ports) all() []*port { return append(ps.forClients(), ps.peer) }

// free returns an error for each port that couldn't be opened, without opening any.
func (ps ports) free() error {
	taken := map[string]bool{}
	return each(ps.all(), func(p *port) (problems error) {
		for _, address := range p.rules.Listen {
			if taken[address] {
				problems = errors.Join(problems, fmt.Errorf("%s: %w", address, syscall.EADDRINUSE))
			} else if !strings.HasSuffix(address, ":0") {
				taken[address], problems = true, errors.Join(problems, listen.Free(address))
			}
		}
		return problems
	})
}

func (ps ports) open(some ...*port) error {
	return each(some, func(p *port) (err error) {
		if len(p.rules.Listen) == 0 {
			return nil
		}
		if p.Listener, err = listen.Open(p.rules, ps.log); err == nil && p.tls != nil {
			p.Listener = tls.NewListener(p.Listener, p.tls)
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
