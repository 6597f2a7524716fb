package listen

import (
	"io"
	"net"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestAStormOfConnectionsDelaysNoOtherAddress(t *testing.T) {
	l := Fair(must.Get(open("127.0.0.1:0", 0))(t)).(*fair)
	defer l.Close()
	dial := func(host byte) net.Conn {
		c := must.Get((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("tcp", l.Addr().String()))(t)
		t.Cleanup(func() { c.Close() })
		return c
	}
	storm := []net.Conn{dial(2), dial(2), dial(2), dial(2)}
	other := dial(3)
	must.Await(t, "all have left the backlog", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.unserved == 5
	})
	for i, want := range []net.Conn{storm[0], other, storm[1]} {
		got := must.Get(l.Accept())(t)
		if got.Close(); got.RemoteAddr().String() != want.LocalAddr().String() {
			t.Errorf("connection %d is from %v, not %v", i, got.RemoteAddr(), want.LocalAddr())
		}
	}
	must.Succeed(t, l.Close())
	if _, err := l.Accept(); err == nil {
		t.Error("it accepts after Close")
	}
	must.Get(io.ReadAll(storm[3]))(t) // which ends, as those that wait are closed too
}
