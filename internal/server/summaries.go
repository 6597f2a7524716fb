package server

import (
	"context"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/listed"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// keepSummarizing prepares for the listings that either side's clients ask for, until stop is called.
func keepSummarizing(ctx context.Context, n *node.Node) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { n.SummarizeAhead(ctx, imap.Summarize) })
	running.Go(func() { n.SummarizeArrivals(ctx, imap.SummarizeAll) })
	go keepFetching(ctx, n, shareListings(n), func() {})
	return func() {
		cancel()
		running.Wait()
	}
}

// shareListings tells each side which folders the other's clients list. A catch-up has the link to itself.
func shareListings(n *node.Node) fetcher {
	ask := replica.SecretTopic(n.Replica, "listings", n.Listings().News)
	var read listed.Cursor
	return func(ctx context.Context) (bool, error) {
		for n.CatchingUp() && sleep.For(ctx, 100*time.Millisecond) {
		}
		news, err := ask(ctx, read)
		if err == nil {
			n.Listings().Learn(news)
			read = news.Next
		}
		return false, err
	}
}
