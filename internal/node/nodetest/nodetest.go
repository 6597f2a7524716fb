// Package nodetest runs a real pair inside a test, on disks in memory.
package nodetest

import (
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/node"
)

// Pair returns two linked nodes, which are closed when the test ends. Their lease is
// long, so that a busy machine doesn't break the link; tweak may change their options.
func Pair(t testing.TB, tweak ...func(*node.Options)) (a, b *node.Node) {
	t.Helper()
	listeners := [...]net.Listener{Listen(t), Listen(t)}
	var nodes [2]*node.Node
	for _, side := range [...]mailbox.Side{mailbox.A, mailbox.B} {
		o := Options(t, side, vfs.NewMem())
		o.PeerListener, o.PeerAddress = listeners[side], listeners[side.Peer()].Addr().String()
		for _, change := range tweak {
			change(&o)
		}
		n, err := node.Open(o)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			if err := n.Close(); err != nil {
				t.Error(err)
			}
		})
		nodes[side] = n
	}
	must.Await(t, "the link", func() bool { return nodes[0].Status().CaughtUp && nodes[1].Status().CaughtUp })
	return nodes[0], nodes[1]
}

// KeepDeleted is a server's default.
const KeepDeleted = 14 * 24 * time.Hour

// Options returns a side's options, but for how it reaches its peer.
func Options(t testing.TB, side mailbox.Side, fs vfs.FS) node.Options {
	return node.Options{Side: side, FS: fs, Data: "/data", Witness: "/state/witness", Keys: func() []string { return []string{"a key for tests"} },
		Lease: 30 * time.Second, KeepDeleted: KeepDeleted, Log: slog.New(slog.NewTextHandler(t.Output(), nil)).With("side", side)}
}

// Listen listens on a free port.
func Listen(t testing.TB) net.Listener {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return l
}
