package bodysync

import (
	"cmp"
	"time"
)

const (
	// A burst is what crosses in burstTime, within these bounds. It grows by at most burstGrowth in a round trip.
	burstTime   = 32 * time.Millisecond
	minBurst    = 128 << 10
	firstBurst  = 256 << 10
	maxBurst    = 1 << 20
	burstGrowth = 4
	// Nothing can overtake a frame on its connection, so there are several to a burst.
	burstFrames = 4
)

// burst is how much may be sent without regard to the path's queue. A fast link needs a megabyte, to ride out
// a late goroutine or report. On a narrow one, live mail and small accounts would wait behind that for a second.
// So it starts small, and goes by how long frames take. Pings can't tell: where a path shares itself out
// by connection, they pass any queue but their own connection's.
type burst struct {
	crosses int64  // in burstTime; zero until that is known
	marks   []mark // one for each frame in flight
}

// mark is how things stood once a frame had been admitted.
type mark struct {
	sent, oldest    time.Time // this frame, and the first that was still in flight
	through, flying int64     // the bytes that had been admitted in all, and those of them in flight
}

func (b *burst) size() int64 { return min(b.unbounded(), maxBurst) }

func (b *burst) frameSize() int { return int(b.unbounded() / burstFrames) }

func (b *burst) unbounded() int64 { return cmp.Or(b.crosses, firstBurst) }

func (b *burst) sent(through, flying int64) {
	b.marks = append(b.marks, mark{sent: time.Now(), through: through, flying: flying})
	b.marks[len(b.marks)-1].oldest = b.marks[0].sent
}

// refund takes the count of all bytes that were admitted, once it has gone down.
func (b *burst) refund(through int64) {
	for i := len(b.marks) - 1; i >= 0 && b.marks[i].through > through; i-- {
		b.marks[i].through = through
	}
}

// taken takes the count of all bytes that have left the path.
func (b *burst) taken(through int64, path *gauge) {
	for ; len(b.marks) > 0 && b.marks[0].through <= through; b.marks = b.marks[1:] {
		m := b.marks[0]
		path.carried(m.flying, time.Since(m.sent)) // a burst has only one ping, with nothing ahead of it
		took := max(time.Since(m.oldest)-path.roundTrip, burstTime/burstGrowth)
		crosses := int64(float64(m.flying) * float64(burstTime) / float64(took))
		// Unless the frame met a queue, more might have crossed.
		if crosses > b.unbounded() || time.Since(m.sent)-path.roundTrip > burstTime {
			b.crosses = max(crosses, minBurst)
		}
	}
}
