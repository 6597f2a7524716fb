package listen

import (
	"net"
	"net/netip"

	"github.com/pires/go-proxyproto"
)

// Sheltered reports whether a connection may carry passwords without TLS: its
// client is on this machine, or it comes from a proxy that plainFrom, if that is set, names.
func Sheltered(c net.Conn, plainFrom func(netip.Addr) bool) bool {
	return IsLocal(c) || PlainProxy(c, plainFrom)
}

// PlainProxy reports whether a connection comes from a proxy that plainFrom, if that is set, names.
func PlainProxy(c net.Conn, plainFrom func(netip.Addr) bool) bool {
	return plainFrom != nil && plainFrom(ipOf(hopOf(c).RemoteAddr()))
}

// hopOf returns the connection under any PROXY protocol, whose RemoteAddr is the proxy's and not its client's.
func hopOf(c net.Conn) net.Conn {
	if proxied, ok := c.(interface{ Raw() net.Conn }); ok {
		return proxied.Raw()
	}
	return c
}

// Proxied reports whether a connection comes from a proxy that speaks for its clients.
func Proxied(c net.Conn) bool {
	if budgeted, ok := c.(*counted); ok {
		c = budgeted.Conn
	}
	_, is := c.(*proxyproto.Conn)
	return is
}
