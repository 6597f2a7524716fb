// Package load has the parts that the benchmarks' traffic is made of: a sender
// that fails over, a steady pace, and records of how long things took.
package load

import (
	"context"
	"iter"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// maxPending bounds the calls of one Pace that haven't returned.
const maxPending = 100_000

// Pace calls f rate times a second until ctx ends or f fails, and waits for the
// calls. It doesn't wait for one call before making the next, and tells each
// when it was due: time counted from then includes every stall in full.
func Pace(ctx context.Context, rate float64, f func(due time.Time) error) error {
	if rate <= 0 {
		return nil
	}
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxPending)
	start := time.Now()
	for n := 0.0; ; n++ {
		due := start.Add(time.Duration(n / rate * float64(time.Second)))
		if Sleep(ctx, time.Until(due)) != nil {
			return calls.Wait()
		}
		calls.Go(func() error { return f(due) })
	}
}

// Sleep returns early, with its error, if ctx ends.
func Sleep(ctx context.Context, d time.Duration) error {
	if d > 0 {
		sleep.For(ctx, d)
	}
	return ctx.Err()
}

// Latencies records how long things took. It is safe for concurrent use.
type Latencies struct {
	mu      sync.Mutex
	samples []sample
}

type sample struct {
	began time.Time
	took  time.Duration
}

// Add records one thing.
func (l *Latencies) Add(began time.Time, took time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.samples = append(l.samples, sample{began, took})
}

// Between returns the record of the things that began in a period.
func (l *Latencies) Between(from, until time.Time) *Latencies {
	l.mu.Lock()
	defer l.mu.Unlock()
	part := new(Latencies)
	for _, s := range l.samples {
		if !s.began.Before(from) && s.began.Before(until) {
			part.samples = append(part.samples, s)
		}
	}
	return part
}

// All yields when each thing began, and how long it took. Nothing may be added meanwhile.
func (l *Latencies) All() iter.Seq2[time.Time, time.Duration] {
	return func(yield func(time.Time, time.Duration) bool) {
		for _, s := range l.samples {
			if !yield(s.began, s.took) {
				return
			}
		}
	}
}

// Len counts what was recorded.
func (l *Latencies) Len() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.samples)
}

// Quantile returns the time that a share q of the things, above 0, did not exceed.
func (l *Latencies) Quantile(q float64) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.samples) == 0 {
		return 0
	}
	times := make([]time.Duration, len(l.samples))
	for i, s := range l.samples {
		times[i] = s.took
	}
	slices.Sort(times)
	return times[int(math.Ceil(q*float64(len(times))))-1]
}
