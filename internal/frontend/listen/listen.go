// Package listen opens a server's ports: who may connect, the PROXY protocol, and certificates.
package listen

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"syscall"
	"time"

	"github.com/pires/go-proxyproto"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/config"
)

const (
	proxyTimeout = 10 * time.Second
	acceptPause  = 50 * time.Millisecond
)

type listener struct {
	net.Listener
	rules func() config.Listener
	log   *slog.Logger
	quiet rate.Sometimes // keeps a flood of connections from flooding the log
}

// Open listens at all the addresses of the rules: for clients on this machine, and for those that the rules allow.
//
// A connection from a listed proxy must begin with a PROXY header (version 1 or 2),
// and counts as coming from the client that it names. Its RemoteAddr waits for that header.
func Open(rules config.Listener, log *slog.Logger) (net.Listener, error) {
	return Follow(rules, func() config.Listener { return rules }, log)
}

// Follow is Open, but asks latest for the allowed clients and proxies at each connection.
func Follow(rules config.Listener, latest func() config.Listener, log *slog.Logger) (net.Listener, error) {
	return follow(rules, latest, false, log)
}

// OpenShared is Open for ports that another process of the same user may have open so too. A new router starts beside the old one that way.
func OpenShared(rules config.Listener, log *slog.Logger) (net.Listener, error) {
	return follow(rules, func() config.Listener { return rules }, true, log)
}

func follow(rules config.Listener, latest func() config.Listener, shared bool, log *slog.Logger) (net.Listener, error) {
	if len(rules.Listen) == 0 {
		return nil, errors.New("there is no address to listen at")
	}
	var all []net.Listener
	for _, address := range rules.Listen {
		l, err := open(address, fs.FileMode(rules.SocketMode), shared)
		if err != nil {
			return nil, errors.Join(err, closeAll(all))
		}
		all = append(all, &listener{Listener: l, rules: latest, log: log, quiet: rate.Sometimes{Interval: 10 * time.Second}})
	}
	return merge(all), nil
}

func open(address string, mode fs.FileMode, shared bool) (net.Listener, error) {
	if path, isSocket := config.SocketPath(address); isSocket {
		return openSocket(path, mode)
	}
	settings := tcpSettings
	if shared {
		settings.Control = func(network, address string, raw syscall.RawConn) (err error) {
			if tcpSettings.Control != nil {
				err = tcpSettings.Control(network, address, raw)
			}
			controlErr := raw.Control(func(fd uintptr) {
				err = errors.Join(err, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_REUSEPORT, 1))
			})
			return errors.Join(controlErr, err)
		}
	}
	return settings.Listen(context.Background(), "tcp", address)
}

// Accept fails only when the listener is closed. It sits out other errors, such as
// running out of file descriptors.
func (l *listener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return nil, err
		case err != nil:
			l.quiet.Do(func() {
				l.log.Error("can't accept connections; check the limit on open files", "listen", l.Addr(), "error", err)
			})
			time.Sleep(acceptPause)
		case l.rules().ProxyFrom.Contains(ipOf(conn.RemoteAddr())):
			check := func(h *proxyproto.Header) error { return l.checkProxied(h, conn.RemoteAddr()) }
			return proxyproto.NewConn(conn, proxyproto.WithPolicy(proxyproto.REQUIRE),
				proxyproto.SetReadHeaderTimeout(proxyTimeout), proxyproto.ValidateHeader(check)), nil
		case l.allows(conn.RemoteAddr(), conn.RemoteAddr()):
			return conn, nil
		default:
			conn.Close()
		}
	}
}

func (l *listener) checkProxied(h *proxyproto.Header, proxy net.Addr) error {
	// A LOCAL header is the proxy speaking for itself, as in a health check. A socket on the proxy's machine is none on ours.
	if _, socket := h.SourceAddr.(*net.UnixAddr); h.Command.IsLocal() || !socket && l.allows(h.SourceAddr, proxy) {
		return nil
	}
	return errors.New("the proxy's client is not in the allow list")
}

// allows judges a client that has come by way of hop, which is itself unless there is a proxy.
func (l *listener) allows(client, hop net.Addr) bool {
	if isLoopback(client) && isLoopback(hop) || l.rules().Allow.Contains(ipOf(client)) {
		return true
	}
	l.quiet.Do(func() {
		l.log.Warn("refused a client; to accept it, add it to this port's allow list", "listen", l.Addr(), "client", client)
	})
	return false
}

func ipOf(addr net.Addr) netip.Addr {
	tcp, _ := addr.(*net.TCPAddr)
	return tcp.AddrPort().Addr().Unmap().WithZone("")
}
