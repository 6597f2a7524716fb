package listen

import (
	"cmp"
	"context"
	"errors"
	"net"
	"syscall"

	"twinbox.dev/twinbox/internal/config"
)

var errFree = errors.New("the address is free")

// Free returns the error that listening on an address would. It only binds, as
// whoever could connect for a moment would take the server for ready.
func Free(address string) error {
	if path, unix := config.SocketPath(address); unix {
		return socketFree(path)
	}
	probe := net.ListenConfig{Control: func(network, resolved string, raw syscall.RawConn) error {
		at, err := net.ResolveTCPAddr("tcp", resolved)
		if err != nil || at.Zone != "" {
			return cmp.Or(err, errFree)
		}
		var sockaddr syscall.Sockaddr
		switch {
		case at.IP.To4() != nil && network == "tcp4":
			sockaddr = &syscall.SockaddrInet4{Port: at.Port, Addr: [4]byte(at.IP.To4())}
		case network == "tcp4":
			sockaddr = &syscall.SockaddrInet4{Port: at.Port}
		case at.IP == nil || at.IP.IsUnspecified():
			sockaddr = &syscall.SockaddrInet6{Port: at.Port}
		default:
			sockaddr = &syscall.SockaddrInet6{Port: at.Port, Addr: [16]byte(at.IP)}
		}
		controlErr := raw.Control(func(fd uintptr) {
			err = cmp.Or(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1), syscall.Bind(int(fd), sockaddr))
		})
		return cmp.Or(controlErr, err, errFree) // any error keeps Listen from going on
	}}
	if _, err := probe.Listen(context.Background(), "tcp", address); !errors.Is(err, errFree) {
		return err
	}
	return nil
}
