package directory

import (
	"context"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	etcd "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// The client asks the members in turn, and one that is cut off from the others would keep each request until its deadline.
// So every request tells a member without a leader to refuse it. That comes before any change, so a write may be repeated too.

const (
	nextMemberPause = 20 * time.Millisecond
	// electionPause is what that grows to, while no member has a leader.
	electionPause = 400 * time.Millisecond
)

func callWithLeader(ctx context.Context, method string, request, reply any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	for pause := nextMemberPause; ; pause = min(pause+pause/2, electionPause) {
		err := invoke(etcd.WithRequireLeader(ctx), method, request, reply, conn, options...)
		if !errors.Is(err, rpctypes.ErrGRPCNoLeader) || !sleep.About(ctx, pause) {
			return err
		}
	}
}

// streamWithLeader leaves it to the caller to try again.
func streamWithLeader(ctx context.Context, desc *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
	return open(etcd.WithRequireLeader(ctx), desc, conn, method, options...)
}
