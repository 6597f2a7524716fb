package imap_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// The message is in Pebble's log by then. A client that got NO would append it again, and have it twice.
func TestAnAppendThatMayHaveBeenMadeIsNotRefused(t *testing.T) {
	var failing atomic.Bool
	var nodes [2]*node.Node
	first := nodetest.Listen(t)
	for _, side := range [...]mailbox.Side{mailbox.A, mailbox.B} {
		o := nodetest.Options(t, side, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if failing.Load() && op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "outbox") {
				return syscall.EIO
			}
			return nil
		})))
		o.Log = nil // a store that has failed outlives the test
		if o.PeerListener, o.PeerAddress = first, "127.0.0.1:1"; side == mailbox.B {
			o.PeerListener, o.PeerAddress = nodetest.Listen(t), first.Addr().String()
		}
		nodes[side] = must.Get(node.Open(o))(t)
		defer nodes[side].Close()
	}
	must.Await(t, "the link", func() bool { return nodes[0].Status().CaughtUp && nodes[1].Status().CaughtUp })
	c := serve(t, testLimits(), nodes[0], nodes[1]).sides[0].login(t)
	c.do("SELECT INBOX", "OK")
	failing.Store(true)
	c.send("x APPEND INBOX {2+}\r\nhi")
	c.await("* BYE [UNAVAILABLE]")
	if line, err := c.read(); err == nil {
		t.Errorf("after the BYE came %q", line)
	}
}
