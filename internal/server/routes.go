package server

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// routesEvery is how soon a new entry is checked, and routesAgain how soon one that was right is, as a name may change its address.
	routesEvery   = time.Second
	routesAgain   = time.Minute
	routePatience = 3 * time.Second
)

// watchRoutes has status warn unless the directory's addresses for this side lead to it. While its peer is up, nothing else would show that.
func (s *Server) watchRoutes(ctx context.Context, n *node.Node) {
	if s.directory == nil {
		return
	}
	var findings atomic.Pointer[[]status.Finding]
	findings.Store(new([]status.Finding))
	s.monitor.AddFindings(func() []status.Finding { return *findings.Load() })
	go s.keepCheckingRoutes(ctx, n, &findings)
}

func (s *Server) keepCheckingRoutes(ctx context.Context, n *node.Node, findings *atomic.Pointer[[]status.Finding]) {
	var right directory.Side
	var rightAt time.Time
	for sleep.For(ctx, routesEvery) {
		pair, listed := s.keyring.Pair(s.config.Pair)
		entry := pair.Sides[s.config.Side()]
		if entry == right && time.Since(rightAt) < routesAgain {
			continue
		}
		var found []status.Finding
		if m := n.Seating.Member(); listed && m.Active && m.Speaks(m.Held) {
			if found = s.checkRoutes(ctx, n, entry); found == nil {
				right, rightAt = entry, time.Now()
			}
		}
		if found != nil {
			right = directory.Side{}
			if len(*findings.Load()) == 0 && ctx.Err() == nil {
				s.log.Warn("routers can't use this side", "why", found[0].Text)
			}
		}
		findings.Store(&found)
	}
}

// checkRoutes names the first address that is wrong. It connects only to those that are not plainly this server's own, as with NAT.
func (s *Server) checkRoutes(ctx context.Context, n *node.Node, entry directory.Side) []status.Finding {
	ctx, cancel := context.WithTimeout(ctx, routePatience)
	defer cancel()
	c := s.config
	if !listensAt(ctx, entry.Admin, c.Admin.Listen) {
		err := admin.Client{Address: entry.Admin, Via: s.keyring.Channel(c.Pair)}.Reaches(ctx, admin.NameOf(n))
		if err != nil && s.monitor.Routers.Load() > 0 {
			return nil // many a NAT doesn't let a machine call itself
		} else if err != nil {
			return []status.Finding{admin.Unroutable("admin", entry.Admin, err)}
		}
	}
	for _, service := range []struct {
		name, address string
		listen        config.Addresses
	}{
		{"IMAP", entry.IMAP, slices.Concat(c.IMAP.Listen, c.IMAP.ListenTLS)},
		{"LMTP", entry.LMTP, c.LMTP.Listen},
		{"POP3", entry.POP3, c.POP3.Listen},
		{"ManageSieve", entry.Sieve, c.Sieve.Listen},
		{"SASL", entry.SASL, c.SASL.Listen},
	} {
		if service.address == "" || service.listen.Port() == "" || listensAt(ctx, service.address, service.listen) {
			continue
		}
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", service.address)
		if err != nil {
			return []status.Finding{admin.Unroutable(service.name, service.address, errors.Unwrap(err))}
		}
		_ = conn.Close() // nothing was sent
	}
	return nil
}

// listensAt reports whether an address is one of this machine's, at which one of some listeners answers.
func listensAt(ctx context.Context, address string, listeners config.Addresses) bool {
	host, port, _ := net.SplitHostPort(address)
	ips := resolve(ctx, host)
	return slices.ContainsFunc(listeners, func(listener string) bool {
		boundHost, boundPort, _ := net.SplitHostPort(listener)
		if boundPort != port {
			return false
		}
		bound := resolve(ctx, boundHost)
		if boundHost == "" || slices.ContainsFunc(bound, netip.Addr.IsUnspecified) {
			return slices.ContainsFunc(ips, isOwn)
		}
		return slices.ContainsFunc(ips, func(ip netip.Addr) bool { return slices.Contains(bound, ip) })
	})
}

func resolve(ctx context.Context, host string) []netip.Addr {
	ips, _ := net.DefaultResolver.LookupNetIP(ctx, "ip", host) // a connection then says what is wrong
	for i := range ips {
		ips[i] = ips[i].Unmap()
	}
	return ips
}

// isOwn goes by the source that the kernel chooses, and sends nothing. The service's unit allows no list of interfaces.
func isOwn(ip netip.Addr) bool {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 1)))
	if err != nil {
		return false
	}
	defer conn.Close()
	return conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr().Unmap() == ip
}
