package peer

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A round is a round trip and some slack. The slack is the queue that we aim for, and is what lets the rate rise.
	minSlack     = 10 * time.Millisecond
	slackDivisor = 8
	// On a path of many Gbit/s the queue would be in our own memory, and filling it would take all of the cores.
	maxSlackBytes = 8 << 20
	// A ping that queues for less than noQueue has found the path empty. If none has for easeAfter, we send a little less than it carries.
	// If that doesn't empty it, the path has changed or the clocks have drifted, so we stop, and measure it again.
	noQueue        = 2 * time.Millisecond
	easeAfter      = 7 * time.Second
	remeasureAfter = 8 * time.Second
	pingsPerRound  = 8
	// The best rate of so many rounds counts.
	rateMemory = 8

	// New work may make a queue that lasts this long, or is this large.
	unpacedTime = 250 * time.Millisecond
	minUnpaced  = 128 << 10
	// firstHope takes a second on the narrowest path that we allow for.
	firstHope = 16 << 10
	leastHope = 2 << 10

	firstLimit = 64 << 10
	// Nothing can overtake a piece on its connection, so several cross in the slack.
	piecesPerSlack = 4
	minPiece       = 8 << 10
	maxPiece       = 1 << 20
	narrowPiece    = 1 << 10 // see mayBeNarrow
)

// A gauge measures the path to the peer, and says how many bytes should be in flight. It has two bounds.
//
// Where all connections share one queue, as at most routers, pings show it. They have a connection of their own, so that
// they wait for nobody's lost packets. Only their way there counts, as the answers may queue behind the peer's own backlog.
//
// Where each connection has its own queue, as in a proxy or before a slow receiver, pings pass them all. The rate bounds those.
type gauge struct {
	pings  map[int64]ping // that are unanswered, by number
	number int64          // of the last
	pinged time.Time

	born      time.Time
	handshake time.Duration // the quickest

	// The least since the path was last emptied. oneWay includes the difference between the sides' clocks.
	roundTrip, oneWay time.Duration
	emptied           int64 // the last ping before that
	measured          bool
	seenEmpty         time.Time

	holds int64               // bytes in flight that make a shared queue of just the slack
	boost time.Duration       // is added to the slack, and doubles for as long as no queue comes of it
	rates [rateMemory]float64 // bytes a second, the latest first
	hope  int64               // bytes of new work that the path probably carries in good time, up to minUnpaced
	floor int64               // of aim; see Link.Persist

	this round
}

type ping struct {
	sent   time.Time
	flying int64 // ahead of it, or sent with it
}

// round is what has been seen in one.
type round struct {
	began    time.Time
	taken    int64
	limited  bool // somebody was kept waiting
	answers  int
	shortest time.Duration // of their queues
	mostHeld int64         // by any of them
	slowest  time.Duration // of the pieces that have crossed
}

func newGauge() gauge { return gauge{pings: map[int64]ping{}, holds: firstLimit, hope: firstHope} }

func (g *gauge) slack() time.Duration { return max(minSlack, g.roundTrip/slackDivisor) }

func (g *gauge) round() time.Duration { return g.roundTrip + g.slack() }

// carries is how much crosses in some time.
func (g *gauge) carries(d time.Duration) int64 { return int64(slices.Max(g.rates[:]) * d.Seconds()) }

// limit is how many bytes may be in flight. On a narrow path that is more than the aim: a round trip
// that has grown passes for a queue until it is measured again, and clients must not wait for that.
func (g *gauge) limit() int64 { return max(g.aim(), piecesPerSlack*minPiece) }

// aim is how many should be, and bounds the bodies that nobody waits for.
func (g *gauge) aim() int64 {
	limit := min(g.holds, g.byRate())
	if time.Since(g.seenEmpty) > easeAfter {
		limit = min(limit, g.carries(g.roundTrip*3/4))
	}
	return max(limit, minPiece, g.floor)
}

// byRate allows for a lost packet, which holds up its connection for a round trip or two more.
func (g *gauge) byRate() int64 {
	return cmp.Or(g.carries(3*g.roundTrip)+min(g.carries(2*g.slack()), maxSlackBytes), firstLimit)
}

func (g *gauge) unpaced() int64 { return max(g.carries(g.roundTrip+unpacedTime), minUnpaced) }

// crossed takes the time in which some bytes did. A calm link shows no rate, so this is all that is known of it.
func (g *gauge) crossed(n int64, took time.Duration) {
	if took <= g.goodTime() {
		g.hope = min(max(g.hope, 2*n), minUnpaced)
	}
}

// drained takes the time in which all the backlog that was in flight has crossed. It moves the hope below the first one, and back.
func (g *gauge) drained(n int64, took time.Duration) {
	g.this.slowest = max(g.this.slowest, took)
	goodTime := g.goodTime()
	shown := int64(float64(n) * goodTime.Seconds() / max(took, time.Millisecond).Seconds())
	tooMuch := took > 2*goodTime && n >= g.hope/2
	if tooMuch && g.mayBeNarrow() {
		g.hope = min(g.hope, max(shown, leastHope))
	} else {
		g.hope = max(g.hope, min(shown, firstHope))
	}
}

// shookHands takes the times of the link's handshakes. Together they are about as long as the first hope, so if some have queued for long, that is too high.
func (g *gauge) shookHands(took []time.Duration) {
	g.handshake, g.born = slices.Min(took), time.Now()
	if slices.Max(took) > g.handshake+unpacedTime {
		g.hope = leastHope
	}
}

// goodTime is how long the hope may take to cross. The first pings may have queued behind the handshakes, the quickest of which took a round trip at least.
func (g *gauge) goodTime() time.Duration {
	if g.veryNarrow() && time.Since(g.born) < remeasureAfter {
		return min(g.roundTrip, g.handshake) + unpacedTime
	}
	return g.roundTrip + unpacedTime
}

// veryNarrow reports whether even the first hope has proved too much.
func (g *gauge) veryNarrow() bool { return g.hope < firstHope }

func (g *gauge) piece() int64 {
	if g.veryNarrow() {
		return leastHope
	}
	return min(max(g.carries(g.slack()/piecesPerSlack), minPiece), maxPiece)
}

// mayBeNarrow reports whether the first window could take longer to cross than a lease lasts. No client is answered without
// one, so accounts' changes keep within the hope, in pieces that heartbeats can pass. A wide path ends that in two round trips.
func (g *gauge) mayBeNarrow() bool { return g.hope < firstLimit }

// nextPing returns the number of a ping to send.
func (g *gauge) nextPing(flying int64) int64 {
	g.number, g.pinged = g.number+1, time.Now()
	g.pings[g.number] = ping{g.pinged, flying}
	return g.number
}

func (g *gauge) stale() bool { return time.Since(g.seenEmpty) > remeasureAfter }

// forget is for when the path has turned out far narrower than it was. One that is known to be narrow must not get a first window again.
func (g *gauge) forget() {
	if min(g.holds, g.byRate()) > firstLimit || g.unpaced() > minUnpaced {
		g.holds, g.rates = firstLimit, [rateMemory]float64{}
	}
}

// remeasure is for when the path has been emptied.
func (g *gauge) remeasure() {
	g.emptied, g.measured, g.pinged, g.seenEmpty = g.number, false, time.Time{}, time.Now()
	g.restart()
}

// answer takes the time at which a ping arrived, by the peer's clock.
func (g *gauge) answer(number int64, arrived time.Time) {
	p, ok := g.pings[number]
	if delete(g.pings, number); !ok || number <= g.emptied {
		return
	}
	roundTrip, oneWay := time.Since(p.sent), arrived.Sub(p.sent)
	if !g.measured {
		g.roundTrip, g.oneWay, g.measured = roundTrip, oneWay, true
	}
	g.roundTrip, g.oneWay = min(g.roundTrip, roundTrip), min(g.oneWay, oneWay)
	queue, boost := oneWay-g.oneWay, g.boost
	if queue < noQueue {
		g.seenEmpty = time.Now()
	} else if queue > g.slack()/2 {
		boost = 0 // for this ping alone, which may only have waited for a processor
	}
	growth := min(float64(g.round()+boost)/float64(g.roundTrip+queue), 2)
	held := int64(float64(p.flying) * growth)
	g.holds, g.this.mostHeld = max(g.holds, held), max(g.this.mostHeld, held)
	if g.this.answers++; g.this.answers == 1 || queue < g.this.shortest {
		g.this.shortest = queue
	}
}

// restart leaves a pause out of the round's rate.
func (g *gauge) restart() { g.this = round{began: time.Now()} }

// cramped reports whether somebody has waited in this round, though none of its pieces met a queue.
func (g *gauge) cramped() bool {
	return g.this.limited && g.this.slowest > 0 && g.this.slowest < g.roundTrip+noQueue
}

// count takes bytes that have left the path, and ends the round when it is due.
func (g *gauge) count(n int64) {
	r := &g.this
	r.taken += n
	elapsed := time.Since(r.began)
	rate := float64(r.taken) / max(elapsed, g.round()).Seconds()
	if r.taken > minUnpaced { // a shaper may let less through at once, however narrow the link
		g.rates[0] = max(g.rates[0], rate)
	}
	// Frames count once they are whole, so on a narrow path a few that end together would pass for a wide one.
	tooFew := r.taken < firstLimit && elapsed < unpacedTime && !g.cramped()
	if elapsed < g.round() || n == 0 || tooFew {
		return
	}
	if r.limited { // or else a low rate says nothing of the path
		copy(g.rates[1:], g.rates[:])
		g.rates[0] = rate
	}
	if r.shortest > g.slack()/2 {
		g.boost = 0
	}
	switch {
	case r.answers == 0:
	case r.shortest > g.slack(): // one late ping may have waited for a processor, but not a whole round of them
		held := min(g.holds, g.byRate())
		g.holds = (held + min(r.mostHeld, held)) / 2
	case r.shortest < noQueue && r.limited:
		g.boost = min(max(2*g.boost, g.slack()/2), g.roundTrip)
	}
	g.restart()
}
