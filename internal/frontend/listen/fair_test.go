package listen

import (
	"io"
	"net"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

func TestAStormOfConnectionsDelaysNoOtherAddress(t *testing.T) {
	passesAStorm(t, nil, [...]byte{2, 2, 2, 2}, 1)
}

// Bug N3.
func TestAStormFromManyAddressesDelaysNoFamiliarOne(t *testing.T) {
	passesAStorm(t, func(from net.Addr) bool { return ipOf(from).As4()[3] == 3 }, [...]byte{4, 5, 6, 7}, 0)
}

// passesAStorm has 127.0.0.3 connect after some other hosts, and be served after so many of them.
func passesAStorm(t *testing.T, familiar func(net.Addr) bool, hosts [4]byte, after int) {
	l := Fair(must.Get(open("127.0.0.1:0", 0, false))(t), familiar).(*fair)
	defer l.Close()
	dial := func(host byte) net.Conn {
		c := must.Get((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, host)}}).Dial("tcp", l.Addr().String()))(t)
		t.Cleanup(func() { c.Close() })
		return c
	}
	storm := []net.Conn{dial(hosts[0]), dial(hosts[1]), dial(hosts[2]), dial(hosts[3])}
	other := dial(3)
	must.Await(t, "all have left the backlog", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.unserved == 5
	})
	for i, want := range slices.Insert(storm[:2:2], after, other) {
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
