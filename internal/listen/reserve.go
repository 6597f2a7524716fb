package listen

import (
	"fmt"
	"net"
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
	return l.Addr().String(), server.Close()
}
