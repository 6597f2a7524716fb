package server

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/listen"
)

type ports struct {
	imap              []net.Listener // plain, with implicit TLS, or both
	lmtp, admin, peer net.Listener
	opened            []net.Listener
}

// listen opens every port. The caller closes the result, even after an error.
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
	if c.IMAP.Listen != "" {
		p.imap = append(p.imap, open("imap.listen", c.IMAP.Listener))
	}
	if rules := c.IMAP.Listener; c.IMAP.ListenTLS != "" {
		rules.Listen = c.IMAP.ListenTLS
		p.imap = append(p.imap, tls.NewListener(open("imap.listen_tls", rules), s.tls))
	}
	p.lmtp = open("lmtp.listen", c.LMTP.Listener)
	p.admin = open("admin.listen", c.Admin.Listener)
	// The key guards this port, wherever the peer or a forwarder connects from.
	p.peer = open("peer.listen", config.Listener{Listen: c.Peer.Listen, Allow: config.Everyone()})
	return p, errors.Join(problems...)
}

func (p *ports) close() {
	for _, l := range p.opened {
		l.Close()
	}
}
