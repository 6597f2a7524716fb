package listen

import (
	"net"
	"syscall"
)

// Presence is what the kernel knows of a connection's other end.
type Presence int

const (
	Present Presence = iota
	// Silent means that it will send no more. It may have gone, or be waiting for its answers: a write finds out.
	Silent
	Gone
)

// PresenceOf reads nothing and doesn't wait. The connection is the one under any TLS.
func PresenceOf(c net.Conn) (p Presence) {
	if socket, ok := hopOf(c).(syscall.Conn); ok {
		if raw, err := socket.SyscallConn(); err != nil || raw.Control(func(fd uintptr) { p = poll(fd) }) != nil {
			return Gone
		}
	}
	return p
}
