package seeding

import (
	"testing"
	"time"
)

// A line carries so many bytes a second, and queues the rest of a window, behind what others have queued.
type line struct {
	rate         float64
	base, others time.Duration
}

// play has a window that is always full, and hears of each turn's queue a turn late. It returns the last turns' longest queue of its own, and their mean rate.
func (l line) play(w *Window, turns int) (longest time.Duration, rate float64) {
	const last = 50
	heard, granted := l.base+l.others, w.size
	for turn := range turns {
		own := max(0, time.Duration(float64(w.size)/l.rate*float64(time.Second))-l.base-l.others)
		roundTrip := l.base + l.others + own
		if turn >= turns-last {
			longest, rate = max(longest, own), rate+float64(w.size)/roundTrip.Seconds()/last
		}
		w.underWay, w.wasFull, w.arrived = w.size, true, w.arrived+granted
		granted = w.size
		w.steer(heard)
		heard = roundTrip
	}
	return longest, rate
}

func TestAWindowFillsALineAndKeepsItsQueueShort(t *testing.T) {
	for _, rate := range []float64{25e6, 125e6, 1250e6} {
		for _, base := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 80 * time.Millisecond} {
			if queue, got := (line{rate: rate, base: base}).play(NewWindow(0), 100); queue > 2*targetQueue || got < 0.95*rate {
				t.Errorf("a line of %g bytes a second and %v carries %g, with a queue of %v", rate, base, got, queue)
			}
		}
	}
}

func TestTrafficThatFillsTheQueueDoesNotStarveASeed(t *testing.T) {
	w, l := NewWindow(0), line{rate: 1250e6, base: 20 * time.Millisecond}
	_, w.best = l.play(w, 100)
	l.others = 100 * time.Millisecond
	if _, got := l.play(w, 100); got < 0.95*l.rate/leastShare {
		t.Errorf("it is down to %g bytes a second", got)
	}
}

func TestAStalledDiskDoesNotOpenTheWindow(t *testing.T) {
	for _, turns := range []int{0, 100} {
		w, l := NewWindow(0), line{rate: 25e6, base: 20 * time.Millisecond}
		l.play(w, turns)
		before := w.size
		for range 20 {
			w.underWay, w.wasFull = w.size, true
			w.steer(l.base)
		}
		if w.size > before {
			t.Errorf("it has grown from %d bytes to %d, while none arrived", before, w.size)
		}
	}
}
