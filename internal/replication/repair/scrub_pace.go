package repair

import "time"

// scrubBytesPerSecond is the least pace of the background scrub, which leaves the disk to live mail.
const scrubBytesPerSecond = 8 << 20

// scrubPace holds the background scrub to its least pace, unless that would make it late. See journal/upkeep-of-a-large-store.md.
type scrubPace struct {
	// Its timetable is a straight line, from this share done at start to all of it after span.
	start time.Time
	from  float64
	span  time.Duration

	owed time.Duration
}

// newScrubPace aims to end with a fifth of the interval to spare. After a long outage it goes at most three times as fast as that.
func newScrubPace(due time.Time, interval time.Duration, done float64) *scrubPace {
	usual := interval - interval/5
	least := time.Duration((1 - done) * float64(usual) / 3)
	return &scrubPace{start: time.Now(), from: done, span: min(max(time.Until(due.Add(usual)), least), usual)}
}

// pause returns how long to rest after some more bytes.
func (p *scrubPace) pause(bytes int64, done float64) time.Duration {
	p.owed += time.Duration(float64(bytes) / scrubBytesPerSecond * float64(time.Second))
	if p.owed < 100*time.Millisecond { // few, long sleeps keep an idle server idle
		return 0
	}
	share := max(0, done-p.from) / max(1-p.from, 1e-9)
	ahead := time.Until(p.start.Add(time.Duration(share * float64(p.span))))
	pause := max(0, min(p.owed, ahead))
	p.owed = 0
	return pause
}
