// Package ports holds loopback ports for servers that may not be running.
//
// Each is a socket that is bound but doesn't listen. The kernel then refuses connections to it, and nobody else can
// reserve it, while a server that names it (with SO_REUSEADDR, as all do) can listen there.
package ports

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sys/unix"
)

// Linux gives out no port of this range unasked. So no program that once had a port from the kernel comes back to one of ours.
const first, end = 10000, 32768

// Held is some ports that are freed together.
type Held []int

// Reserve sets each address to a free one.
func (h *Held) Reserve(addresses ...*string) error {
	for _, address := range addresses {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		*h = append(*h, fd)
		port, err := bindAlone(fd)
		if err != nil {
			return fmt.Errorf("reserving a port: %w", err)
		}
		if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
			return err
		}
		*address = fmt.Sprint("127.0.0.1:", port)
	}
	return nil
}

// bindAlone needs a socket without SO_REUSEADDR, which gets no port that another socket has.
func bindAlone(fd int) (port int, err error) {
	for range 1000 {
		port = first + rand.IntN(end-first)
		if err = unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: port}); !errors.Is(err, unix.EADDRINUSE) {
			break
		}
	}
	return port, err
}

// Release frees them all.
func (h *Held) Release() {
	for _, fd := range *h {
		unix.Close(fd)
	}
	*h = nil
}

// Reserve returns an address that is held until the process ends.
func Reserve() (address string, err error) {
	err = new(Held).Reserve(&address)
	return address, err
}
