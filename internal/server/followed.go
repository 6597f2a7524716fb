package server

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// askFollowedEvery is for a follower that begins later, and reaches only the peer. A new disk asks as soon as it links.
const askFollowedEvery = time.Minute

// shareFollowed tells each side whether its peer has an off-site copy, until ctx ends.
func shareFollowed(ctx context.Context, n *node.Node) {
	ask := replica.Topic(n.Replica, "followed", func(context.Context, struct{}) (is bool, _ error) {
		err := n.Feed(func(f node.Feed) error {
			is = f.IsFollowed()
			return nil
		})
		return is, err
	})
	go func() {
		for pause := leastPause; n.AwaitLink(ctx) == nil; pause = min(2*pause, askFollowedEvery) {
			is, err := ask(ctx, struct{}{}) // which fails at a peer that is still starting, or runs 1.3.0
			if err == nil {
				pause = askFollowedEvery
			}
			if is {
				_ = n.Feed(func(f node.Feed) error { // it fails only once the store is closed
					f.PeerIsFollowed()
					return nil
				})
			}
			if !sleep.For(ctx, pause) {
				return
			}
		}
	}()
}
