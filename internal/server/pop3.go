package server

import (
	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/frontend/pop3"
	"twinbox.dev/twinbox/internal/node"
)

// servePOP3 answers on the ports, if there are any, until the server is shut down.
func (s *Server) servePOP3(ports []*port, n *node.Node) *pop3.Server {
	c := s.config.POP3
	server := pop3.NewServer(pop3.Options{
		Store: n, Auth: s.accounts.For(auth.POP3), Fairness: s.fairness, TLS: s.tls, Log: s.log, MailLog: s.mailLog, Identity: s.identity,
		PlainFrom:   s.among(func(c *config.Config) config.Networks { return c.POP3.PlainFrom }),
		Connections: c.MaxConnections, AccountConnections: c.MaxAccountConnections, IdleTimeout: c.IdleTimeout.Duration,
	})
	for _, l := range ports {
		go func() { _ = l.serve(server) }() // our listeners fail only by being closed
	}
	return server
}
