package listen

import "golang.org/x/sys/unix"

func poll(fd uintptr) Presence {
	socket := []unix.PollFd{{Fd: int32(fd), Events: unix.POLLRDHUP}}
	_, _ = unix.Poll(socket, 0) // a failure shows nothing, and the caller asks again soon
	switch events := socket[0].Revents; {
	case events&(unix.POLLHUP|unix.POLLERR) != 0:
		return Gone
	case events&unix.POLLRDHUP != 0:
		return Silent
	}
	return Present
}

func readable(fd uintptr) bool {
	ready, _ := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, 0)
	return ready > 0
}

// unacknowledged returns how many bytes have been written that the other end's machine may lack.
func unacknowledged(fd uintptr) int {
	n, _ := unix.IoctlGetInt(int(fd), unix.SIOCOUTQ) // it fails only for a listener
	return n
}
