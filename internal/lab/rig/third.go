package rig

import (
	"context"
	"errors"
	"net"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/storage/store"
)

// StartThird runs one more machine of a side, beside the pair. It reaches the other side by a wire of its own, and nobody dials it.
func (r *Rig) StartThird(side int, disk *vfs.MemFS) (_ *node.Node, stop func()) {
	r.T.Helper()
	var own Wire
	port := own.plug(side)
	o := nodetest.Options(r.T, mailbox.Side(side), disk)
	o.Lease, o.PeerListener, o.KeepDeleted = 0, port, r.KeepDeleted
	o.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		r.Wire.mu.Lock()
		own.mu.Lock()
		own.ports[1-side] = r.Wire.ports[1-side]
		own.mu.Unlock()
		r.Wire.mu.Unlock()
		return port.dial(ctx, network, address)
	}
	r.Tweak(&o)
	n, err := node.Open(o)
	if errors.Is(err, store.ErrDamaged) {
		n, err = node.Open(o) // as `twinbox serve` does
	}
	r.Must(err)
	stop = sync.OnceFunc(func() {
		if err := n.Close(); err != nil {
			r.T.Error(err)
		}
		own.Cut()
		own.carriers.Wait()
	})
	r.T.Cleanup(stop)
	return n, stop
}
