package bodysync

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/peer"
)

// A line carries 1 Gbit/s, and has one queue in front of it. The peer's clock is an hour behind.
type line struct {
	*testing.T
	window
	there, back time.Duration
	free        time.Time // when the queue will be empty
	deaf        time.Time // nothing comes back before this
	reporting   sync.Mutex
	crossed     [tracks]atomic.Int64
}

const lineRate, frameSize = 125e6, 100_000

func newLine(t *testing.T, roundTrip time.Duration) *line {
	l := &line{T: t, there: roundTrip / 2, back: roundTrip / 2}
	l.ping = func(number int64) {
		arrives := time.Now().Add(l.queue() + l.there)
		l.answer(func() { l.pong(number, arrives.Add(-time.Hour)) })
	}
	return l
}

func (l *line) queue() time.Duration { return max(0, time.Until(l.free)) }

func (l *line) answer(f func()) {
	time.AfterFunc(max(l.queue()+l.there+l.back, time.Until(l.deaf)), f)
}

// change is for the fields that the window's pings read.
func (l *line) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

// carry takes a frame that has been admitted, and says how long it queues.
func (l *line) carry(on track) (queued time.Duration) {
	l.change(func() {
		queued = l.queue()
		l.free = time.Now().Add(queued + frameSize*time.Second/lineRate)
		l.answer(func() {
			l.reporting.Lock()
			defer l.reporting.Unlock()
			_ = l.acknowledge(on, l.crossed[on].Add(frameSize))
		})
	})
	return queued
}

func (l *line) send(period time.Duration) (use float64, deepest time.Duration) {
	before := l.crossed[bulk].Load()
	for start := time.Now(); time.Since(start) < period; {
		must.Succeed(l, l.admit(l.Context(), bulk, place{}, frameSize))
		deepest = max(deepest, l.carry(bulk))
	}
	return float64(l.crossed[bulk].Load()-before) / period.Seconds() / lineRate, deepest
}

func (l *line) expectFull(period time.Duration) {
	l.Helper()
	if use, deepest := l.send(period); use < 0.95 || deepest > 25*time.Millisecond {
		l.Errorf("at %v there and %v back: the line was %.2f full, with a queue of up to %v", l.there, l.back, use, deepest)
	}
}

// The round trip changes under the sender.
func TestWindowFillsALineWithoutADeepQueue(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := newLine(t, 0)
		for _, roundTrip := range []time.Duration{80 * time.Millisecond, time.Millisecond, 80 * time.Millisecond} {
			l.change(func() { l.there, l.back = roundTrip/2, roundTrip/2 })
			l.send(probeEvery + time.Second)
			l.expectFull(2 * probeEvery)
		}
		time.Sleep(time.Second)
	})
}

// After a partition the peer's own backlog comes to queue in front of its reports.
func TestLateReportsLeaveTheLineFull(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 80 * time.Millisecond} {
		fakeclock.Test(t, func(t *testing.T) {
			l := newLine(t, roundTrip)
			l.send(2 * time.Second)
			l.change(func() { l.back += 12*time.Millisecond + roundTrip/3 })
			l.send(time.Second)
			l.expectFull(probeEvery / 2)
			time.Sleep(time.Second)
		})
	}
}

func TestReportsThatComeAllAtOnceCauseNoBurst(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := newLine(t, 80*time.Millisecond)
		l.send(4 * time.Second)
		l.change(func() { l.deaf = time.Now().Add(150 * time.Millisecond) })
		if _, deepest := l.send(time.Second); deepest > 32*time.Millisecond { // 38 at the pace of the window alone
			t.Errorf("the queue grew to %v", deepest)
		}
		time.Sleep(time.Second)
	})
}

// The first ping waits for TCP's slow start.
func TestASlowFirstPingMakesNoDeepQueue(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := newLine(t, 80*time.Millisecond)
		l.deaf = time.Now().Add(270 * time.Millisecond)
		l.send(2 * time.Second)
		l.expectFull(probeEvery / 2)
		time.Sleep(time.Second)
	})
}

func TestAStalledConnectionIsGivenNoMore(t *testing.T) {
	var s, far spread
	for range peer.BulkStreams {
		s.streams = append(s.streams, &peer.Stream{})
	}
	far.streams = s.streams
	stalled := s.pick(frameSize)
	for range 2 * peer.BulkStreams {
		stream := s.pick(frameSize)
		if stream == stalled {
			t.Fatal("a frame went behind one that has not crossed")
		}
		far.noteTook(stream, frameSize)
		s.acknowledge(far.report())
	}
}

// With both tracks busy, the line is nearly all urgent's.
func TestUrgentBodiesGoFirstButBulkDoesNotStop(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newLine(t, 80*time.Millisecond)
		ctx, cancel := context.WithTimeout(t.Context(), probeEvery/2)
		defer cancel()
		for i := range 2 * readers {
			go func(on track) {
				for w.admit(ctx, on, place{}, frameSize) == nil && ctx.Err() == nil {
					w.carry(on)
				}
			}(track(i) % tracks)
		}
		time.Sleep(probeEvery)
		if share := float64(w.crossed[bulk].Load()) / float64(w.crossed[urgent].Load()+w.crossed[bulk].Load()); share < 0.03 || share > 0.1 {
			t.Errorf("bulk had %.2f of the line", share)
		}
	})
}

func TestAShortRequestPassesThoseThatWaitForTheWindow(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := window{ping: func(int64) {}}
		admitted := make(chan int, 3)
		for _, rank := range []int{500, 400, 20} {
			go func() {
				if w.admit(t.Context(), urgent, place{rank: rank}, maxBurst) == nil {
					admitted <- rank
				}
			}()
			time.Sleep(time.Second)
		}
		for i, want := range []int{500, 20, 400} {
			if rank := <-admitted; rank != want {
				t.Errorf("a request of %d went ahead of one of %d", rank, want)
			}
			_ = w.acknowledge(urgent, int64(i+1)*maxBurst)
		}
	})
}

func TestLatePushesUseUpTheWindow(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := window{ping: func(int64) {}}
		admits := func(on track) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			return w.admit(ctx, on, place{}, 1000) == nil
		}
		pushes := []push{{cost: maxBurst, sent: time.Now()}}
		admits(bulk) // an empty window always takes one
		if w.yieldTo(pushes); !admits(bulk) {
			t.Error("a push that was on time held up the backlog")
		}
		time.Sleep(2 * w.path.round())
		if w.yieldTo(pushes); !admits(bulk) {
			t.Error("a push was late before the round trip was known")
		}
		w.path.measured = true
		if w.yieldTo(pushes); !admits(urgent) || admits(urgent) || admits(bulk) {
			t.Error("behind a late push, one urgent body should pass, and nothing more")
		}
	})
}

// On a full link, the readers hold the first shares of a request while they wait for the window.
func TestRequestsOfOneLengthLeaveTheWindowOneByOne(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		const requests, length = 4, 4 * readers * turn
		s := newSender(&Carrier{ctx: t.Context()})
		s.window.ping = func(int64) {}
		o := s.outlets[urgent]
		o.workers = readers // so that none is started
		ids := absent(requests * length)
		for some := range slices.Chunk(ids, length) {
			must.Succeed(t, s.want(frame{kind: kindWant, track: urgent, ids: slices.Clone(some), meanSize: shortRequest}))
		}
		sent := make(chan int, len(ids))
		for range readers {
			go func() {
				for share, rank := s.next(o); share != nil; share, rank = s.next(o) {
					if s.window.admit(t.Context(), urgent, place{rank: rank}, maxBurst) == nil {
						sent <- slices.Index(ids, share[0]) / length
					}
				}
			}()
			synctest.Wait()
		}
		var order []int
		for i := range len(ids) / turn {
			synctest.Wait()
			order = append(order, <-sent)
			must.Succeed(t, s.window.acknowledge(urgent, int64(i+1)*maxBurst))
		}
		if !slices.IsSorted(order) {
			t.Errorf("the shares were of the requests %v", order)
		}
	})
}

func TestShortRequestsKeepTheirOrderAndTheRestGoBySize(t *testing.T) {
	s := newSender(&Carrier{ctx: t.Context()})
	o := s.outlets[urgent]
	o.workers = readers // so that none is started
	ids := absent(12 + 20 + 5 + 1 + 3)
	for _, r := range []struct{ bodies, meanSize int }{{12, maxMeanSize}, {20, maxMeanSize / 2}, {5, 10_000}, {1, 8 * shortRequest}, {3, 100}} {
		must.Succeed(t, s.want(frame{kind: kindWant, track: urgent, ids: ids[:r.bodies], meanSize: int64(r.meanSize)}))
		ids = ids[r.bodies:]
	}
	var order []int
	for share, _ := s.next(o); share != nil; share, _ = s.next(o) {
		order = append(order, len(share))
	}
	if want := []int{5, 1, 3, turn, turn, 20 - 2*turn, turn, 12 - turn}; !slices.Equal(order, want) {
		t.Errorf("the requests went in the order %v, not %v", order, want)
	}
}
