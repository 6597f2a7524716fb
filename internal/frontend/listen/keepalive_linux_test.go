package listen

import (
	"net"
	"testing"

	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestConnectionsAreKeptAlive(t *testing.T) {
	l := must.Get(open("127.0.0.1:0", 0, false))(t)
	defer l.Close()
	client := must.Get(net.Dial("tcp", l.Addr().String()))(t)
	defer client.Close()
	conn := must.Get(l.Accept())(t).(*net.TCPConn)
	defer conn.Close()
	must.Succeed(t, must.Get(conn.SyscallConn())(t).Control(func(fd uintptr) {
		on, _ := unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_KEEPALIVE)
		if idle, _ := unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_KEEPIDLE); on != 1 || idle != 15 {
			t.Errorf("keep-alive is %d, after %d s", on, idle)
		}
	}))
}
