package chaos

import (
	"context"
	"math/rand/v2"
	"time"

	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	heap            = "Heap" // takes the flood, and nobody clears it out
	floodedAccounts = 3
	floodersPerSide = 32              // enough to keep the rate up over a long link
	heapRest        = 3 * time.Second // at most, between looks at the heap, as each adds all of it to the record
)

// flood starts the MTAs that fill the first accounts' heaps, and the clients that read them.
func (l *Load) flood(ctx context.Context, start func(step func(*rand.Rand))) {
	accounts := l.accounts[:min(floodedAccounts, len(l.accounts))]
	for i, account := range accounts {
		// Here and below, the record has any error.
		_ = l.clients.Visit(history.A, account, func(s *Session) error { return s.Create(heap) })
		for _, side := range readers(i) {
			start(func(r *rand.Rand) {
				// It tries again at once, so as to be among the first to meet a catch-up.
				_ = retry(ctx, func() error { return l.rummage(ctx, r, side, account) })
				sleep.For(ctx, between(r, 0, heapRest))
			})
		}
		for _, kind := range []history.Client{history.Follower, history.Resyncer, history.Idler} {
			cache := l.clients.NewCache(kind, account, heap)
			l.caches = append(l.caches, cache)
			start(func(r *rand.Rand) {
				_ = cache.Sync(pick(r, readers(i)))
				sleep.For(ctx, between(r, 0, heapRest))
			})
		}
	}
	zipf, turn := mail.NewZipf(len(accounts)), 2*floodersPerSide*time.Second/time.Duration(l.Flood)
	for _, side := range history.Sides() {
		for range floodersPerSide {
			start(func(r *rand.Rand) {
				next := time.Now().Add(turn - l.Pace)
				_ = l.clients.Relay(ctx, side, accounts[zipf.Pick(r)], heap, l.clients.NewMessage())
				sleep.For(ctx, time.Until(next))
			})
		}
	}
}

// rummage looks at the heap, and changes something in it.
func (l *Load) rummage(ctx context.Context, r *rand.Rand, side history.Side, account string) error {
	return l.clients.Visit(side, account, func(s *Session) error {
		if _, err := s.Look(heap); err != nil {
			return err
		}
		return l.change(ctx, r, s, Work)
	})
}

// outage lets a backlog grow, and returns while it is crossing, or now and then just after.
func (s script) outage(length time.Duration) error {
	var repair Repair
	if s.r.IntN(2) == 0 {
		repair = pick(s.r, []func(history.Side) Repair{s.Kill, s.Stop, s.Pause})(s.side)
	} else {
		repair = pick(s.r, []func() Repair{s.Cut, s.Silence})()
	}
	sleep.For(s.ctx, length)
	s.Pair.Wire.SetRate(pick(s.r, []int64{0, 4 << 20, 16 << 20})) // a narrow link draws the catch-up out
	if err := repair(); err != nil {
		return err
	}
	if s.r.IntN(3) == 0 {
		return s.AwaitLink(s.ctx)
	}
	sleep.For(s.ctx, between(s.r, 0, history.Lease))
	return nil
}
