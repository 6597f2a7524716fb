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
	if !withSocket(c, func(fd uintptr) { p = poll(fd) }) {
		return Gone
	}
	return p
}

// HasInput reports whether a read of such a connection would return at once.
func HasInput(c net.Conn) (has bool) {
	withSocket(c, func(fd uintptr) { has = readable(fd) })
	return has
}

// HasHungUp reports whether it is certain that the other end will send no more.
func HasHungUp(c net.Conn) bool { return PresenceOf(c) != Present && HasInput(c) }

// Reset closes such a connection so that the other end's next write fails.
func Reset(c net.Conn) {
	withSocket(c, func(fd uintptr) {
		_ = syscall.SetsockoptLinger(int(fd), syscall.SOL_SOCKET, syscall.SO_LINGER, &syscall.Linger{Onoff: 1}) // it is closed all the same
	})
	c.Close()
}

// withSocket calls look if the connection is a socket, and reports false if that has been closed.
func withSocket(c net.Conn, look func(fd uintptr)) bool {
	if socket, ok := hopOf(c).(syscall.Conn); ok {
		raw, err := socket.SyscallConn()
		return err == nil && raw.Control(look) == nil
	}
	return true
}
