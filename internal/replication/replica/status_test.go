package replica_test

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// Bug G7.
func TestTheStatusMayBeAskedForAsALinkClearsTheLastError(t *testing.T) {
	o := nodetest.Options(t, mailbox.B, vfs.NewMem())
	o.PeerListener = nodetest.Listen(t)
	o.Dial = func(ctx context.Context, _, _ string) (net.Conn, error) { // a failure would be reported in place of the last link's
		<-ctx.Done()
		return nil, ctx.Err()
	}
	n := must.Get(node.Open(o))(t)
	defer n.Close()

	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	var links sync.WaitGroup
	defer links.Wait()
	defer cancel()
	links.Go(func() {
		for ended := errors.New("the link has ended"); ctx.Err() == nil; {
			n.SetLinkError(&ended)
			n.SetLinkError(nil)
		}
	})
	for ctx.Err() == nil {
		n.Status()
	}
}
