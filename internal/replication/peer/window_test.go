package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
)

// A path carries 1 Gbit/s, and has one queue in front of it. The peer's clock is an hour behind.
type path struct {
	*testing.T
	*window
	ctx         context.Context
	rate        float64
	frame       int64
	there, back time.Duration
	free        time.Time // when the queue will be empty
	deaf        time.Time // nothing comes back before this
	sending     sync.Mutex
	crossed     [classes]atomic.Int64
}

func newPath(t *testing.T, roundTrip time.Duration) *path {
	l := &path{T: t, ctx: t.Context(), rate: 125e6, frame: 100_000, there: roundTrip / 2, back: roundTrip / 2}
	l.window = newWindow(func(number int64) {
		arrives := time.Now().Add(l.queue() + l.there)
		l.answer(func() { _ = l.report(l.ctx, nil, number, arrives.Add(-time.Hour)) })
	})
	return l
}

func (l *path) queue() time.Duration { return max(0, time.Until(l.free)) }

func (l *path) answer(f func()) {
	time.AfterFunc(max(l.queue()+l.there+l.back, time.Until(l.deaf)), f)
}

// change is for the fields that the window's pings read.
func (l *path) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
}

// carry takes a frame that has been admitted, and says how long it queues.
func (l *path) carry(class Class) (queued time.Duration) {
	l.sending.Lock()
	defer l.sending.Unlock()
	l.spend(class, l.frame, 0, l.frame, 0)
	end, frame := l.routes[0].sent.Load(), l.frame
	l.change(func() {
		queued = l.queue()
		l.free = time.Now().Add(queued + time.Duration(float64(l.frame)/l.rate*1e9))
		l.answer(func() {
			l.crossed[class].Add(frame)
			_ = l.report(l.ctx, []int64{end}, 0, time.Time{})
		})
	})
	return queued
}

func (l *path) send(period time.Duration) (use float64, deepest time.Duration) {
	before := l.crossed[Bodies].Load()
	for start := time.Now(); time.Since(start) < period; {
		must.Succeed(l, l.admit(l.ctx, Place{Class: Bodies}, l.frame))
		deepest = max(deepest, l.carry(Bodies))
	}
	return float64(l.crossed[Bodies].Load()-before) / period.Seconds() / l.rate, deepest
}

func (l *path) expectFull(period time.Duration) {
	l.Helper()
	if use, deepest := l.send(period); use < 0.95 || deepest > 25*time.Millisecond {
		l.Errorf("at %v there and %v back: the line was %.2f full, with a queue of up to %v", l.there, l.back, use, deepest)
	}
}

// The round trip changes under the sender.
func TestWindowFillsALineWithoutADeepQueue(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := newPath(t, 0)
		for _, roundTrip := range []time.Duration{80 * time.Millisecond, time.Millisecond, 80 * time.Millisecond} {
			l.change(func() { l.there, l.back = roundTrip/2, roundTrip/2 })
			l.send(remeasureAfter + time.Second)
			l.expectFull(2 * remeasureAfter)
		}
		time.Sleep(time.Second)
	})
}

// After a partition the peer's own backlog comes to queue in front of its reports.
func TestLateReportsLeaveTheLineFull(t *testing.T) {
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 80 * time.Millisecond} {
		fakeclock.Test(t, func(t *testing.T) {
			l := newPath(t, roundTrip)
			l.send(2 * time.Second)
			l.change(func() { l.back += 12*time.Millisecond + roundTrip/3 })
			l.send(time.Second)
			l.expectFull(remeasureAfter / 2)
			time.Sleep(time.Second)
		})
	}
}

func TestReportsThatComeAllAtOnceCauseNoBurst(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := newPath(t, 80*time.Millisecond)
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
		l := newPath(t, 80*time.Millisecond)
		l.deaf = time.Now().Add(270 * time.Millisecond)
		l.send(2 * time.Second)
		l.expectFull(remeasureAfter / 2)
		time.Sleep(time.Second)
	})
}

func TestANarrowLineHasAShortQueueFromTheStart(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := newPath(t, 2*time.Millisecond)
		l.rate, l.frame = 1.25e6, minPiece
		if use, deepest := l.send(3 * remeasureAfter); use < 0.95 || deepest > 60*time.Millisecond {
			t.Errorf("the line was %.2f full, with a queue of up to %v", use, deepest)
		}
		time.Sleep(time.Second)
	})
}

func TestAStalledConnectionIsGivenNoMore(t *testing.T) {
	w := newWindow(func(int64) {})
	const n = 1000
	stalled := w.emptiest(n)
	w.spend(Bodies, 0, stalled, n, n)
	taken := make([]int64, paceStream)
	for range 2 * BulkStreams {
		stream := w.emptiest(n)
		if stream == stalled {
			t.Fatal("a frame went behind one that has not crossed")
		}
		w.spend(Bodies, 0, stream, n, n)
		taken[stream] += n
		must.Succeed(t, w.report(t.Context(), taken, 0, time.Time{}))
	}
}

// With two classes busy, the line is nearly all the first's.
func TestEachClassGivesWayButDoesNotStop(t *testing.T) {
	for _, two := range [][2]Class{{Awaited, Bodies}, {Awaited, Facts}, {Facts, Bodies}} {
		fakeclock.Test(t, func(t *testing.T) {
			l := newPath(t, 80*time.Millisecond)
			ctx, cancel := context.WithTimeout(t.Context(), remeasureAfter/2)
			defer cancel()
			for i := range 32 {
				go func(class Class) {
					for l.admit(ctx, Place{Class: class}, l.frame) == nil && ctx.Err() == nil {
						l.carry(class)
					}
				}(two[i%2])
			}
			time.Sleep(remeasureAfter)
			first, second := l.crossed[two[0]].Load(), l.crossed[two[1]].Load()
			if fraction := float64(second) / float64(first+second); fraction < 0.03 || fraction > 0.1 {
				t.Errorf("beside class %d, class %d had %.2f of the line", two[0], two[1], fraction)
			}
		})
	}
}

// Those of one length go by age, whichever came to the window first.
func TestAShortRequestPassesThoseThatWaitForTheWindow(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newWindow(func(int64) {})
		long, newer, older, short := Place{Rank: 500}, Place{Rank: 400, Begun: 2}, Place{Rank: 400, Begun: 1}, Place{Rank: 20, Begun: 3}
		admitted := make(chan Place, 4)
		for _, place := range []Place{long, newer, older, short} {
			go func() {
				if w.admit(t.Context(), place, maxPiece) == nil {
					admitted <- place
				}
			}()
			time.Sleep(time.Second)
		}
		for _, want := range []Place{long, short, older, newer} {
			if place := <-admitted; place != want {
				t.Errorf("%+v went ahead of %+v", place, want)
			}
			w.spend(Awaited, maxPiece, 0, maxPiece, 0)
			must.Succeed(t, w.report(t.Context(), []int64{w.routes[0].sent.Load()}, 0, time.Time{}))
		}
	})
}

func TestNewWorkUsesUpTheWindow(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newWindow(func(int64) {})
		admits := func(class Class) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			return w.admit(ctx, Place{Class: class}, minPiece) == nil
		}
		if w.routes[roundsStream].sent.Add(100 * firstLimit); !admits(Bodies) || !admits(Facts) {
			t.Error("new work from before the backlog held it up")
		}
		if w.routes[roundsStream].sent.Add(firstLimit); !admits(Awaited) || admits(Awaited) || admits(Facts) || admits(Bodies) {
			t.Error("behind new work that has not arrived, one awaited piece should pass, and nothing more")
		}
	})
}

func TestAReportOfMoreThanWasSentIsRefused(t *testing.T) {
	if newWindow(nil).report(t.Context(), []int64{1}, 0, time.Time{}) == nil {
		t.Error("it was taken")
	}
}

// Pushed mail would be a second's queue on a narrow path, just when a catch-up needs it.
func TestUnpacedWorkLeavesANarrowPathToWhatClientsWaitFor(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		w := newWindow(func(int64) {})
		fits := func(n int64) bool {
			ok, _ := w.fit(urgentStream, n)
			return ok
		}
		allArrives := func() {
			taken := make([]int64, paceStream)
			for i := range taken {
				taken[i] = w.routes[i].sent.Load()
			}
			must.Succeed(t, w.report(t.Context(), taken, 0, time.Time{}))
		}
		must.Succeed(t, w.admit(t.Context(), Place{Class: Facts}, minPiece))
		if w.spend(Facts, minPiece, backlogStream, minPiece, 0); fits(1000) {
			t.Error("it went ahead of facts, on a path that may be narrow")
		}
		allArrives()
		for hope := int64(firstHope); hope < minUnpaced; hope *= 2 { // Bug W1.
			time.Sleep(time.Second)
			if fits(hope+1) || !fits(hope) {
				t.Errorf("a path that has carried half of %d bytes in good time should take so many, and no more", hope)
			}
			allArrives()
		}
		time.Sleep(time.Second)
		if !fits(minUnpaced) {
			t.Error("it was kept from an idle path")
		}
		time.Sleep(2 * unpacedTime)
		if fits(1000) {
			t.Error("it was sent behind work that is late")
		}
		if allArrives(); fits(minUnpaced) || !fits(1000) {
			t.Error("a path that has turned out narrow should take a little, and no more")
		}
	})
}

// Four connections share a path of 256 KiB/s, and so finish their frames at about the same time.
func TestFramesThatEndTogetherDoNotPassForAWidePath(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		const rate, frame = 256 << 10, 16 << 10
		g := newGauge()
		g.restart()
		for range 20 {
			time.Sleep(4*frame*time.Second/rate - 4*minSlack)
			for range 4 {
				time.Sleep(minSlack)
				g.this.limited = true
				g.count(frame)
			}
		}
		if seen := g.carries(time.Second); seen > rate*3/2 || seen < rate/2 {
			t.Errorf("it takes the path for one of %d KiB/s", seen>>10)
		}
	})
}

// Each trip of a round waits in the queue that they make.
func TestBodiesThatNobodyWaitsForKeepANarrowLinesQueueToTwoPieces(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := newPath(t, 2*time.Millisecond)
		l.rate, l.frame = 256<<10, minPiece
		l.send(2 * time.Second)
		if use, deepest := l.send(2 * remeasureAfter); use < 0.9 || deepest > 65*time.Millisecond {
			t.Errorf("the line was %.2f full, with a queue of up to %v", use, deepest)
		}
		time.Sleep(time.Second)
	})
}

// Bug R9. The window's alarm was set for centuries while it had yet to admit anything. So the first bodies of a link, which
// had given way to new work that was late, waited on an idle link until more mail came, and stayed on one disk.
func TestBodiesThatHaveGivenWayCrossOnceTheLinkIsIdle(t *testing.T) {
	overStickyLink(t, true, func(t *testing.T, a, b *Link) {
		const frames = 2 * minFlow >> 10
		stick(a.Rounds, 0, time.Second)
		for range frames {
			a.Rounds.Send(make([]byte, 1<<10))
		}
		for range frames {
			expect(t, b.Rounds, make([]byte, 1<<10))
		}
		defer time.AfterFunc(2*flowTime, func() { a.Close(nil) }).Stop()
		if _, err := a.Admit(Place{Class: Bodies}, 1); err != nil {
			t.Error("a body still waits")
		}
	})
}

// Bug R9. Pushes measure a path's rate with no ping, so its window may be the first one though it is known to be wide.
func TestOnlyAWidePathIsForgotten(t *testing.T) {
	for rate, kept := range map[float64]bool{64 << 10: true, 2 << 20: false} {
		g := newGauge()
		g.rates[0] = rate
		if g.forget(); (g.rates[0] == rate) != kept {
			t.Errorf("a rate of %v has become %v", rate, g.rates[0])
		}
	}
}

// Bug S57. Heartbeats share the queue, and a lease lasts two seconds.
func TestFactsFillAVeryNarrowLineWithLessThanALeaseOfQueue(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := newPath(t, 20*time.Millisecond)
		l.rate, l.frame = 16<<10, narrowPiece
		const period = 3 * remeasureAfter
		var deepest time.Duration
		for start := time.Now(); time.Since(start) < period; {
			must.Succeed(l, l.admit(l.ctx, Place{Class: Facts}, l.frame))
			deepest = max(deepest, l.carry(Facts))
		}
		use := float64(l.crossed[Facts].Load()) / period.Seconds() / l.rate
		if use < 0.95 || deepest > time.Second {
			t.Errorf("the line was %.2f full, with a queue of up to %v", use, deepest)
		}
		time.Sleep(period)
	})
}

func TestAWideLineThatStallsAtFirstIsSoonFull(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		fakeclock.Test(t, func(t *testing.T) {
			l := newPath(t, roundTrip)
			l.frame = narrowPiece
			must.Succeed(l, l.admit(l.ctx, Place{Class: Bodies}, l.frame))
			l.carry(Bodies)
			time.Sleep(2 * roundTrip)
			l.change(func() { l.deaf = time.Now().Add(3 * time.Second) })
			l.send(3 * time.Second)
			l.change(func() {
				if !l.gauge.veryNarrow() {
					t.Error("the stall did not pass for a narrow line")
				}
			})
			l.send(time.Second)
			l.frame = 100_000
			l.send(time.Second)
			l.expectFull(time.Second)
			time.Sleep(time.Second)
		})
	}
}

// Bug S70. Connections take turns, so a ping waits for one piece, and for every ping before it.
func TestPingsThatQueueBehindEachOtherDoNotPassForALongLine(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := newPath(t, 2*time.Millisecond)
		l.rate, l.frame = 10<<10, narrowPiece
		const turn, crossing, period = 120 * time.Millisecond, 4 * time.Millisecond, 8 * remeasureAfter
		pings := make(chan int64, 1000)
		defer close(pings)
		l.ping = func(number int64) { pings <- number }
		go func() {
			for number := range pings {
				var arrives time.Time
				l.change(func() { arrives = time.Now().Add(min(turn, l.queue()) + crossing) })
				time.Sleep(time.Until(arrives))
				time.AfterFunc(l.there+l.back, func() { _ = l.report(l.ctx, nil, number, arrives) })
			}
		}()
		l.gauge.shookHands([]time.Duration{turn, time.Second})
		var deepest time.Duration
		for start := time.Now(); time.Since(start) < period; {
			must.Succeed(l, l.admit(l.ctx, Place{Class: Facts}, l.frame))
			deepest = max(deepest, l.carry(Facts))
		}
		use := float64(l.crossed[Facts].Load()) / period.Seconds() / l.rate
		if use < 0.95 || deepest > time.Second {
			t.Errorf("the line was %.2f full, with a queue of up to %v", use, deepest)
		}
		time.Sleep(period)
	})
}

func TestAVeryNarrowLineThatWidensIsSoonFull(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
		for _, narrowFor := range []time.Duration{5 * time.Second, time.Minute} {
			fakeclock.Test(t, func(t *testing.T) {
				l := newPath(t, roundTrip)
				wide := l.rate
				l.rate, l.frame = 16<<10, leastHope
				l.gauge.shookHands([]time.Duration{roundTrip, time.Second})
				l.send(narrowFor)
				l.change(func() {
					l.rate = wide
					if !l.gauge.veryNarrow() {
						t.Error("the line did not pass for a very narrow one")
					}
				})
				for range 6 {
					l.change(func() { l.frame = min(l.gauge.piece(), 100_000) })
					l.send(time.Second / 2)
				}
				l.expectFull(time.Second)
				time.Sleep(time.Second)
			})
		}
	}
}

// Bug V21.
func TestAHushedWindowAdmitsNothingUntilThatIsOver(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		l := newPath(t, 20*time.Millisecond)
		l.send(2 * time.Second)
		l.hushed.Store(true)
		began := time.Now()
		time.AfterFunc(time.Second, func() { l.hushed.Store(false) })
		pushed, _ := l.fit(urgentStream, 1000)
		must.Succeed(t, l.admit(l.ctx, Place{Class: Awaited}, l.frame))
		waited := time.Since(began)
		if pushed || waited < time.Second || waited > 1100*time.Millisecond {
			t.Errorf("new work was pushed: %v; backlog waited %v", pushed, waited)
		}
		l.carry(Awaited)
		l.send(time.Second)
		l.expectFull(2 * time.Second)
	})
}
