package listen

import (
	"net"
	"net/netip"
)

// Sheltered reports whether a connection may carry passwords without TLS: its
// client is on this machine, or it comes from a proxy that plainFrom, if that is set, names.
func Sheltered(c net.Conn, plainFrom func(netip.Addr) bool) bool {
	hop := c
	if proxied, ok := c.(interface{ Raw() net.Conn }); ok { // RemoteAddr names the proxy's client
		hop = proxied.Raw()
	}
	return IsLocal(c.RemoteAddr()) || plainFrom != nil && plainFrom(ipOf(hop.RemoteAddr()))
}
