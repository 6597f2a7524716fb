package bodysync

import (
	"math/bits"
	"slices"
	"time"
)

const (
	// A round is a round trip and some slack. The slack is the queue that we aim for, and is what lets the rate rise.
	minSlack   = 5 * time.Millisecond
	slackShare = 8
	// A ping that queues for less than noQueue has found the path empty.
	noQueue       = 2 * time.Millisecond
	pingsPerRound = 8

	// One round's rate can be twice the line's, when a lost packet has held up others. So it is averaged over rateSpan
	// rounds, and the best of rateMemory rounds counts.
	rateSpan   = 8
	rateMemory = 32
	// Lost packets and late reports may keep this many rounds' worth in flight.
	maxRounds = 3
	// What the path holds rises at once, and falls by this share of the error in each round.
	fallShare = 4
	// That rate is the line's if a queue has stood in minFull of the last 16 rounds. It is then exceeded only by headroom.
	minFull  = 4
	headroom = 1.05
)

// A gauge measures the path to the peer: how much it holds, and how fast it may be fed. It goes by how long
// pings queue on the way there and not back, because after a partition the answers queue behind the peer's own backlog.
type gauge struct {
	pings  map[int64]ping // that are unanswered, by number
	number int64          // of the last
	pinged time.Time

	// The least since the path was last emptied. oneWay includes the difference between the sides' clocks.
	roundTrip, oneWay time.Duration
	emptied           int64 // the last ping before that
	measured          bool
	seenEmpty         time.Time

	holds int64 // bytes in flight that make a queue of just the slack

	rates  [rateMemory]float64 // bytes a second, the latest first
	rounds int
	full   uint16 // a bit for each round

	// Of this round.
	began    time.Time
	taken    int64
	mostHeld int64 // by any ping or frame
	heard    bool
	drained  bool // a ping queued for no more than the slack
}

type ping struct {
	sent   time.Time
	flying int64 // ahead of it
}

func (g *gauge) round() time.Duration { return g.roundTrip + max(minSlack, g.roundTrip/slackShare) }

// size is how many bytes should be in flight.
func (g *gauge) size() int64 {
	return min(g.holds, int64(maxRounds*slices.Max(g.rates[:])*g.round().Seconds()))
}

// lineRate is how many bytes a second to send at most, or zero if the line has not been full lately.
func (g *gauge) lineRate() (best float64) {
	if bits.OnesCount16(g.full) < minFull || g.rounds < 2*rateSpan {
		return 0
	}
	var sum float64
	for i, rate := range g.rates {
		if sum += rate; i >= rateSpan {
			sum -= g.rates[i-rateSpan]
		}
		best = max(best, sum)
	}
	return headroom * best / rateSpan
}

// nextPing returns the number of a ping to send, if one is due.
func (g *gauge) nextPing(flying int64) (number int64, due bool) {
	if time.Since(g.pinged) < g.round()/pingsPerRound {
		return 0, false
	} else if g.pings == nil {
		g.pings = map[int64]ping{}
	}
	g.number, g.pinged = g.number+1, time.Now()
	g.pings[g.number] = ping{g.pinged, flying}
	return g.number, true
}

// remeasure is for when the path has been emptied. It may have changed, and the clocks drift.
func (g *gauge) remeasure() {
	g.emptied, g.measured, g.pinged, g.seenEmpty = g.number, false, time.Time{}, time.Now()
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
	queue := oneWay - g.oneWay
	if queue < noQueue {
		g.seenEmpty = time.Now()
	}
	// The best ping counts: the others may have waited for a lost packet of their own connection.
	took := g.roundTrip + queue
	g.carried(p.flying, took)
	g.heard, g.drained = true, g.drained || took <= g.round()
}

// carried takes the time in which what was in flight left the path.
func (g *gauge) carried(flying int64, took time.Duration) {
	g.mostHeld = max(g.mostHeld, int64(float64(flying)*float64(g.round())/float64(max(took, g.round()/2))))
	g.holds = max(g.holds, g.mostHeld)
}

// restart leaves a pause out of the round's rate.
func (g *gauge) restart() { g.began, g.taken = time.Now(), 0 }

// count takes bytes that have left the path.
func (g *gauge) count(n int64) {
	g.taken += n
	elapsed := time.Since(g.began)
	if elapsed < g.round() {
		return
	}
	copy(g.rates[1:], g.rates[:])
	g.rates[0] = float64(g.taken) / elapsed.Seconds()
	g.rounds++
	if g.full <<= 1; g.heard && !g.drained {
		g.full |= 1
		g.holds -= (g.holds - g.mostHeld) / fallShare
	}
	g.mostHeld, g.heard, g.drained = 0, false, false
	g.restart()
}
