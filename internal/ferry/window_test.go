package ferry

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// The path is one queue in front of a 1 Gbit/s line, and its round trip changes under the sender.
func TestWindowFillsALineWithoutADeepQueue(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		const rate, size = 125e6, 100_000
		var roundTrip time.Duration
		var lineFree time.Time
		var taken atomic.Int64
		var w window
		w.ping = func() { time.AfterFunc(max(0, time.Until(lineFree))+roundTrip, w.pong) }
		send := func(period time.Duration) (use float64, deepest time.Duration) {
			before := taken.Load()
			for start := time.Now(); time.Since(start) < period; {
				if err := w.admit(t.Context(), bulk, 0, size); err != nil {
					t.Fatal(err)
				}
				queue := max(0, time.Until(lineFree))
				deepest, lineFree = max(deepest, queue), time.Now().Add(queue+size*time.Second/rate)
				time.AfterFunc(time.Until(lineFree)+roundTrip, func() { _ = w.acknowledge(bulk, taken.Add(size)) })
			}
			return float64(taken.Load()-before) / period.Seconds() / rate, deepest
		}
		for _, roundTrip = range []time.Duration{80 * time.Millisecond, time.Millisecond, 80 * time.Millisecond} {
			send(probeEvery + time.Second)
			if use, deepest := send(2 * probeEvery); use < 0.95 || deepest > 25*time.Millisecond {
				t.Errorf("at %v: the line was %.2f full, with a queue of up to %v", roundTrip, use, deepest)
			}
		}
		time.Sleep(time.Second)
	})
}

// With both tracks busy, the line is nearly all urgent's.
func TestUrgentBodiesGoFirstButBulkDoesNotStop(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		const rate, size, roundTrip = 125e6, 100_000, 80 * time.Millisecond
		var mu sync.Mutex
		var taken [tracks]int64
		var lineFree time.Time
		var w window
		w.ping = func() { time.AfterFunc(roundTrip, w.pong) }
		ctx, cancel := context.WithTimeout(t.Context(), probeEvery/2)
		defer cancel()
		for i := range 2 * readers {
			go func(on track) {
				for w.admit(ctx, on, 0, size) == nil && ctx.Err() == nil {
					mu.Lock()
					lineFree = time.Now().Add(max(0, time.Until(lineFree)) + size*time.Second/rate)
					time.AfterFunc(time.Until(lineFree)+roundTrip, func() {
						mu.Lock()
						defer mu.Unlock()
						taken[on] += size
						_ = w.acknowledge(on, taken[on])
					})
					mu.Unlock()
				}
			}(track(i) % tracks)
		}
		time.Sleep(probeEvery)
		mu.Lock()
		defer mu.Unlock()
		if share := float64(taken[bulk]) / float64(taken[urgent]+taken[bulk]); share < 0.03 || share > 0.1 {
			t.Errorf("bulk had %.2f of the line", share)
		}
	})
}

func TestAShortRequestPassesThoseThatWaitForTheWindow(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := window{ping: func() {}}
		admitted := make(chan int, 3)
		for _, rank := range []int{500, 400, 20} {
			go func() {
				if w.admit(t.Context(), urgent, rank, minWindow) == nil {
					admitted <- rank
				}
			}()
			time.Sleep(time.Second)
		}
		for i, want := range []int{500, 20, 400} {
			if rank := <-admitted; rank != want {
				t.Errorf("a request of %d went ahead of one of %d", rank, want)
			}
			_ = w.acknowledge(urgent, int64(i+1)*minWindow)
		}
	})
}

func TestLatePushesUseUpTheWindow(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := window{ping: func() {}}
		admits := func(on track) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			return w.admit(ctx, on, 0, 1000) == nil
		}
		pushes := []push{{cost: minWindow, sent: time.Now()}}
		admits(bulk) // an empty window always takes one
		if w.yieldTo(pushes); !admits(bulk) {
			t.Error("a push that was on time held up the backlog")
		}
		time.Sleep(2 * w.round())
		if w.yieldTo(pushes); !admits(urgent) || admits(urgent) || admits(bulk) {
			t.Error("behind a late push, one urgent body should pass, and nothing more")
		}
	})
}
