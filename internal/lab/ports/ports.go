package pair

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// Ports holds ports for servers that may not be running.
//
// Each is a socket that is bound but doesn't listen. The kernel then gives its
// port to nobody who asks for a free one, and refuses connections to it, while
// a server that names it (with SO_REUSEADDR, as all do) can listen there.
type Ports []int

// Reserve sets each address to a free one on loopback.
func (p *Ports) Reserve(addresses ...*string) error {
	for _, address := range addresses {
		fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil {
			return err
		}
		*p = append(*p, fd)
		if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
			return err
		}
		if err := unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}}); err != nil {
			return err
		}
		bound, err := unix.Getsockname(fd)
		if err != nil {
			return err
		}
		*address = fmt.Sprintf("127.0.0.1:%d", bound.(*unix.SockaddrInet4).Port)
	}
	return nil
}

// Release frees them all.
func (p *Ports) Release() {
	for _, fd := range *p {
		unix.Close(fd)
	}
	*p = nil
}
