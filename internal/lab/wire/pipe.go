package wire

import (
	"cmp"
	"io"
	"net"

	"golang.org/x/sys/unix"
)

const pipeSize = 256 << 10

// A pipe holds bytes in the kernel on their way between two sockets. io.Copy
// would splice too, but leaves no moment between reading and writing for a fault.
type pipe struct{ out, in int }

func newPipe() (*pipe, error) {
	var fds [2]int
	if err := unix.Pipe2(fds[:], unix.O_CLOEXEC|unix.O_NONBLOCK); err != nil {
		return nil, err
	}
	unix.FcntlInt(uintptr(fds[0]), unix.F_SETPIPE_SZ, pipeSize) // a smaller one is only slower
	return &pipe{fds[0], fds[1]}, nil
}

func (p *pipe) close() {
	unix.Close(p.out)
	unix.Close(p.in)
}

// fill waits for bytes from src. The pipe must be empty.
func (p *pipe) fill(src *net.TCPConn) (n int, err error) {
	raw, err := src.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Read(func(fd uintptr) bool {
		n, err = splice(int(fd), p.in, pipeSize)
		return err != unix.EAGAIN
	})
	if err = cmp.Or(closed, err); err == nil && n == 0 {
		err = io.EOF
	}
	return n, err
}

// drain moves n of the pipe's bytes to dst.
func (p *pipe) drain(dst *net.TCPConn, n int) error {
	raw, err := dst.SyscallConn()
	if err != nil {
		return err
	}
	closed := raw.Write(func(fd uintptr) bool {
		for err = nil; n > 0 && err == nil; {
			var moved int
			moved, err = splice(p.out, int(fd), n)
			n -= moved
		}
		return err != unix.EAGAIN
	})
	return cmp.Or(closed, err)
}

// read takes n of the pipe's bytes into memory. They are there, so one read gets them all.
func (p *pipe) read(n int) ([]byte, error) {
	data := make([]byte, n)
	_, err := unix.Read(p.out, data)
	return data, err
}

func splice(from, to, n int) (int, error) {
	for {
		moved, err := unix.Splice(from, nil, to, nil, n, unix.SPLICE_F_NONBLOCK)
		if err != unix.EINTR {
			return max(0, int(moved)), err
		}
	}
}
