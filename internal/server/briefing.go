package server

import (
	"context"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// Each side keeps, in memory, what makes its peer's clients cheap to take in. To lack any of it costs only time.

const (
	// A start gives the link linkPatience to come up, which a login would wait for anyway, and briefingPatience in all.
	linkPatience     = time.Second
	briefingPatience = 10 * time.Second

	// The pause before the next question lets news gather. It grows while questions fail.
	leastPause, mostPause = 5 * time.Millisecond, time.Second
)

// A fetcher asks the peer for its news, and reports whether there is more. The peer answers the first question
// at once, and later ones when it has any.
type fetcher func(context.Context) (more bool, _ error)

// getBriefed returns once this side has the peer's news, or has waited enough for them. It goes on fetching until stop is called.
func (s *Server) getBriefed(ctx context.Context, n *node.Node) (stop func()) {
	running, stop := context.WithCancel(context.Background())
	shareFollowed(running, n)
	var fetchers []fetcher
	if s.tls != nil {
		fetchers = append(fetchers, s.shareTickets(running, n))
	}
	if s.remembersLogins() {
		fetchers = append(fetchers, s.shareProofs(n))
	}
	var briefed []<-chan struct{}
	for _, fetch := range fetchers {
		done := make(chan struct{})
		briefed = append(briefed, done)
		go keepFetching(running, n, fetch, sync.OnceFunc(func() { close(done) }))
	}
	ctx, cancel := context.WithTimeout(ctx, briefingPatience)
	defer cancel()
	if !linksSoon(ctx, n) {
		return stop
	}
	for _, done := range briefed {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
	return stop
}

// linksSoon gives up at the first attempt that fails, so a peer that is down costs a start nothing.
func linksSoon(ctx context.Context, n *node.Node) bool {
	ctx, cancel := context.WithTimeout(ctx, linkPatience)
	defer cancel()
	for !n.OutOfService() && sleep.For(ctx, time.Millisecond) {
		status := n.Status()
		if status.Linked || status.Trouble != nil {
			return status.Linked
		}
	}
	return false
}

// keepFetching calls briefed whenever there is nothing more to be had for now.
func keepFetching(ctx context.Context, n *node.Node, fetch fetcher, briefed func()) {
	for pause := time.Duration(0); sleep.For(ctx, pause); {
		err := n.AwaitLink(ctx)
		for more := true; more && err == nil; {
			more, err = fetch(ctx)
		}
		briefed()
		if err == nil {
			pause = 0
		}
		pause = min(max(2*pause, leastPause), mostPause)
	}
}

// shareTickets lets each side resume the other's TLS sessions.
func (s *Server) shareTickets(ctx context.Context, n *node.Node) fetcher {
	tickets := listen.NewTickets(s.tls)
	go tickets.Run(ctx)
	ask := replica.SecretTopic(n.Replica, "tickets", tickets.Keys)
	var known [32]byte
	return func(ctx context.Context) (bool, error) {
		keys, err := ask(ctx, known)
		if len(keys) > 0 && err == nil {
			tickets.Learn(keys)
			known = keys[0].Secret
		}
		return false, err
	}
}
