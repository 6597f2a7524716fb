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
	imap        []net.Listener // plain, with implicit TLS, or both
	lmtp, admin net.Listener
	opened      []net.Listener
}

// listenForPeer opens the peer's port, if the others can be opened too. They are closed again: while
// the store opens, a client that is refused goes to the other side, and one that is not would wait.
func (s *Server) listenForPeer() (net.Listener, error) {
	// The key guards this port, wherever the peer or a forwarder connects from.
	peer, peerErr := listen.TCP(config.Listener{Listen: s.config.Peer.Listen, Allow: config.Everyone()}, s.log)
	others, err := s.listen()
	others.close()
	if peerErr != nil {
		return nil, errors.Join(err, fmt.Errorf("peer.listen: %w", peerErr))
	} else if err != nil {
		peer.Close()
		return nil, err
	}
	return peer, nil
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
