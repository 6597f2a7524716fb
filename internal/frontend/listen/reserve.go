package listen

import (
	"errors"
	"fmt"
	"net"
	"syscall"
)

// Reserve returns the loopback address of a port that is free, or of any if port is 0, for
// another process to listen on. It leaves a closed connection lingering there, so that for
// a minute the kernel gives the port to nobody but a server that names it.
func Reserve(port int) (string, error) {
	l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err != nil {
		return "", err
	}
	defer l.Close()
	client, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		return "", err
	}
	defer client.Close()
	server, err := l.Accept()
	if err != nil {
		return "", err
	}
	return l.Addr().String(), errors.Join(server.Close(), stopListening(l.(*net.TCPListener)))
}

// stopListening does what closing can't while a child that was just forked holds a copy of the socket.
func stopListening(l *net.TCPListener) error {
	raw, err := l.SyscallConn()
	if err != nil {
		return err
	}
	var stopErr error
	err = raw.Control(func(fd uintptr) { stopErr = syscall.Shutdown(int(fd), syscall.SHUT_RD) })
	return errors.Join(err, stopErr)
}
