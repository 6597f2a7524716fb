package directory

import (
	"context"
	"errors"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
)

// Each request may go to another endpoint, and one of those may be an etcd that was wiped, or is another fleet's.
// So once a copy has identified the directory, only answers from that cluster count, until a copy identifies it anew.

var errOtherCluster = errors.New("an endpoint is of another etcd cluster than the one that was last identified")

type cluster struct{ id atomic.Uint64 }

func (c *cluster) isForeign(h *etcdserverpb.ResponseHeader) bool {
	id := c.id.Load()
	return id != 0 && h.GetClusterId() != 0 && h.GetClusterId() != id
}

// vet also has such an endpoint left out.
func (m *members) vet(h *etcdserverpb.ResponseHeader) error {
	if !m.cluster.isForeign(h) {
		return nil
	}
	ring(m.doubt)
	return errOtherCluster
}

type anyClusterKey struct{}

// ofAnyCluster is for the request that identifies it, which takes another cluster's answer if it gets no other. A restore may have changed the number.
func ofAnyCluster(ctx context.Context) context.Context {
	return context.WithValue(ctx, anyClusterKey{}, true)
}

// callVetted repeats a read that such an endpoint has answered, as the client takes them in turn.
func (m *members) callVetted(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	const tries = 5
	for try := 1; ; try++ {
		err := invoke(ctx, method, request, reply, conn, options...)
		r, isHeaded := reply.(headed)
		if err != nil || !isHeaded {
			return err
		}
		switch err = m.vet(r.GetHeader()); {
		case err == nil, try == tries && ctx.Value(anyClusterKey{}) != nil:
			return nil
		case try == tries, !onlyReads(request):
			return err
		}
	}
}

type headed interface {
	GetHeader() *etcdserverpb.ResponseHeader
}
