package seeding

import (
	"context"
	"encoding/binary"
	"io"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

// Dozens of connections would fill the network's queue, and every live delivery that waits for the peer or a stand-in would stand in
// that. So the survivor sends only the bytes that the seed has granted, and the seed grants what keeps the queue short.
const (
	// The queue is to be a quarter of the round trip, between half of this and all of it. On a long line a shorter one makes the window swing.
	targetQueue          = 10 * time.Millisecond
	minWindow, maxWindow = 32 << 10, 256 << 20
	firstWindow          = 128 << 10
	minGrant, maxGrant   = 16 << 10, 1 << 20
	grantsPerWindow      = 32
	pingEvery            = 5 * time.Millisecond
	maxPings             = 256
	// A turn is a round trip, and at least this. The window changes once in each, by the quickest ping.
	shortestTurn = 20 * time.Millisecond
	// Traffic that gives way to nobody would starve a seed. So it keeps one part in leastShare of its best second's rate.
	leastShare = 2
	// A stalled disk at either end also leaves the window full and the queue empty, and all that was granted meanwhile then comes at once.
	// So it grows only if one part in leastTurnover has arrived in the turn. While it doubles, that is a half.
	leastTurnover = 3
)

// A Window is the bytes that all of a seed's connections may have under way. It is safe for concurrent use.
type Window struct {
	limit *rate.Limiter // nil if there is none

	mu             sync.Mutex
	room           sync.Cond
	size, underWay int64
	wasFull        bool // in this turn
	arrived        int64

	// Only steer uses these.
	base    time.Duration // the shortest round trip
	counted int64         // of arrived, when the turn began
	settled bool          // it has seen a queue, and no longer doubles
	best    float64       // bytes a second
}

// NewWindow takes a limit in bytes a second, or 0. Watch must run beside its use.
func NewWindow(maxRate int64) *Window {
	w := &Window{size: firstWindow}
	if w.room.L = &w.mu; maxRate > 0 {
		w.limit = rate.NewLimiter(rate.Limit(maxRate), maxGrant)
	}
	return w
}

// Watch sizes the window by pings on a connection of its own, until that fails. It must end with ctx.
func (w *Window) Watch(ctx context.Context, conn io.ReadWriter) error {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	sent := make(chan time.Time, maxPings)
	go func() {
		for tick := time.Tick(pingEvery); ; <-tick {
			select {
			case sent <- time.Now():
				_ = writeNote(conn, request{}) // the reader notices too
			case <-ctx.Done():
				return
			}
		}
	}()
	var quickest time.Duration
	var counted int64
	for turn, second := time.Now(), time.Now(); ; {
		if err := readNote(conn, new(answer), maxRequest); err != nil {
			return err
		}
		if took := time.Since(<-sent); quickest == 0 || took < quickest {
			quickest = took
		}
		if time.Since(turn) < max(quickest, shortestTurn) {
			continue
		}
		arrived := w.steer(quickest)
		if turn, quickest = time.Now(), 0; time.Since(second) >= time.Second {
			w.best = max(w.best, float64(arrived-counted)/time.Since(second).Seconds())
			second, counted = turn, arrived
		}
	}
}

// steer ends a turn, and returns how much has arrived in all.
func (w *Window) steer(roundTrip time.Duration) int64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.base == 0 || roundTrip < w.base {
		w.base = roundTrip
	}
	queue, target := roundTrip-w.base, min(max(w.base/4, targetQueue/2), targetQueue)
	w.settled = w.settled || w.wasFull && queue > target/2
	// The queue shows a turn late, so it goes only half of the way.
	const mostGrowth, mostLoss = 1.25, 0.7
	factor := min(max((1+float64(w.base+target)/float64(roundTrip))/2, mostLoss), mostGrowth)
	if !w.settled {
		factor = 2
	} else if queue < target/4 {
		factor = mostGrowth
	}
	if factor < 1 {
		w.size = min(w.size, max(w.underWay, w.size/2)) // room that isn't used has made no queue
	}
	if factor < 1 || w.wasFull && (w.arrived-w.counted)*leastTurnover >= w.size {
		w.size = int64(float64(w.size) * factor)
	}
	w.size = min(max(w.size, minWindow, int64(w.best/leastShare*roundTrip.Seconds())), maxWindow)
	w.wasFull, w.counted = false, w.arrived
	w.room.Signal()
	return w.arrived
}

// take waits for room, and returns how much of some bytes may be granted.
func (w *Window) take(ctx context.Context, wanted int64) (n int64, _ error) {
	w.mu.Lock()
	for n = min(wanted, w.grant()); w.underWay+n > w.size && ctx.Err() == nil; n = min(wanted, w.grant()) {
		w.wasFull = true
		w.room.Wait()
	}
	w.underWay += n
	w.room.Signal() // there may be room for the next too
	w.mu.Unlock()
	if w.limit != nil {
		return n, w.limit.WaitN(ctx, int(n))
	}
	return n, ctx.Err()
}

func (w *Window) grant() int64 {
	size := w.size
	if w.limit != nil {
		size = min(size, int64(w.limit.Limit())/10)
	}
	return min(max(size/grantsPerWindow, minGrant), maxGrant)
}

func (w *Window) free(n int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.underWay, w.arrived = w.underWay-n, w.arrived+n
	if w.underWay+w.grant() <= w.size {
		w.room.Signal()
	}
}

// grantAll lets the survivor send a file, a piece at a time. If that fails, so does the reading of the file.
func (w *Window) grantAll(ctx context.Context, conn io.Writer, size int64) {
	defer context.AfterFunc(ctx, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.room.Broadcast()
	})()
	for size > 0 {
		n, err := w.take(ctx, size)
		if err != nil || binary.Write(conn, binary.BigEndian, uint32(n)) != nil {
			return
		}
		size -= n
	}
}

// arriving is the seed's end of a file.
type arriving struct {
	conn   io.Reader
	window *Window
}

func (a arriving) Read(p []byte) (int, error) {
	n, err := a.conn.Read(p)
	a.window.free(int64(n))
	return n, err
}

// granted is the survivor's end.
type granted struct {
	conn io.ReadWriter
	left uint32
}

func (g *granted) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		if g.left == 0 {
			err = binary.Read(g.conn, binary.BigEndian, &g.left)
			continue
		}
		var n int
		n, err = g.conn.Write(p[written:][:min(len(p)-written, int(g.left))])
		written, g.left = written+n, g.left-uint32(n)
	}
	return written, err
}
