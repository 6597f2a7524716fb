// Package standintest runs a stand-in's service in the test's own process.
package standintest

import (
	"net"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/standin"
)

// Start serves the pair that has a key, on a port of loopback, from the folder /stand-in. It stops with the test, if not before.
func Start(t testing.TB, fs vfs.FS, key string) (address string, stop func()) {
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(t)
	s := must.Get(standin.OpenService(standin.ServiceOptions{FS: fs, Dir: "/stand-in"}))(t)
	must.Succeed(t, s.Admit([]standin.Pair{{Name: "pair", Code: standin.CodeOf(key), Quota: 1 << 30}}))
	go s.Serve(l)
	stop = func() { must.Succeed(t, s.Close()) }
	t.Cleanup(stop)
	return l.Addr().String(), stop
}

// Connect returns a client that is closed with the test.
func Connect(t testing.TB, address string, keys ...string) *standin.Client {
	c := standin.NewClient(standin.ClientOptions{Address: address, Keys: func() []string { return keys }})
	t.Cleanup(c.Close)
	return c
}
