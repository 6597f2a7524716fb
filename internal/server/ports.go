package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/listen"
)

type ports struct {
	imap        []net.Listener // plain, with implicit TLS, or both
	lmtp, admin net.Listener
	opened      []net.Listener
}

// listenForPeer opens the peer's port, if the others are free. They stay closed while the store
// opens: a client that is refused goes to the other side, and one that is not would wait.
func (s *Server) listenForPeer() (net.Listener, error) {
	c := s.config
	var problems []error
	taken := map[string]bool{}
	for _, port := range [...]struct{ key, address string }{
		{"lmtp.listen", c.LMTP.Listen}, {"imap.listen", c.IMAP.Listen}, {"imap.listen_tls", c.IMAP.ListenTLS},
		{"admin.listen", c.Admin.Listen}, {"peer.listen", c.Peer.Listen},
	} {
		if port.address == "" || strings.HasSuffix(port.address, ":0") {
			continue
		}
		err := listen.Free(port.address)
		if taken[port.address] {
			err = fmt.Errorf("%s: %w", port.address, syscall.EADDRINUSE)
		}
		if taken[port.address] = true; err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", port.key, err))
		}
	}
	if problems != nil {
		return nil, errors.Join(problems...)
	}
	// The key guards this port, wherever the peer or a forwarder connects from.
	return listen.TCP(config.Listener{Listen: c.Peer.Listen, Allow: config.Everyone()}, s.log)
}

// listen opens the clients' ports. The caller closes the result, even after an error.
func (s *Server) listen() (*ports, error) {
	p := &ports{}
	var problems []error
	open := func(key string, rules config.Listener) net.Listener {
		l, err := listen.TCP(rules, s.log)
		if err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", key, err))
		} else {
			p.opened = append(p.opened, l)
		}
		return l
	}
	c := s.config
	p.lmtp = open("lmtp.listen", c.LMTP.Listener)
	if c.IMAP.Listen != "" {
		p.imap = append(p.imap, open("imap.listen", c.IMAP.Listener))
	}
	if rules := c.IMAP.Listener; c.IMAP.ListenTLS != "" {
		rules.Listen = c.IMAP.ListenTLS
		p.imap = append(p.imap, tls.NewListener(open("imap.listen_tls", rules), s.tls))
	}
	p.admin = open("admin.listen", c.Admin.Listener)
	return p, errors.Join(problems...)
}

func (p *ports) close() {
	for _, l := range p.opened {
		l.Close()
	}
}
