// Package clock keeps track of which times of day a side may have read off a clock that was wrong.
//
// Mail is dated by the side that handles it, and autoexpunge goes by those dates. A clock is known to be right from
// the start of its process, or from its last step, once the peer's has agreed with it. Any other reading is in doubt,
// and stands for the time at which the clocks next agreed: whatever was done then, was done before that.
//
// Two clocks may also be wrong alike. So time counts towards an age only if a running process has seen it pass.
package clock

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
)

const (
	// MaxSkew is how far apart the sides' clocks may be, and how far one may step unnoticed.
	MaxSkew = time.Minute
	// settled is how long two clocks must keep a time that is before one they have shown, for that one to count as the mistake.
	settled = 7 * 24 * time.Hour
	// maxDoubts bounds the record. Beyond it the oldest are joined, which only keeps mail for longer.
	maxDoubts = 256

	skew     = int64(MaxSkew / time.Second)
	earliest = 1 // as 0 is no time
	// brief is how old the last agreement may be, at a start, for the time since to be taken on trust. Linked sides agree each minute.
	brief = 2 * skew
)

// Why the clocks are not known to be right.
var (
	ErrDiffer   = fmt.Errorf("the sides' clocks differ by more than %v", MaxSkew)
	ErrWentBack = errors.New("both sides' clocks have gone back; set them, or else they are taken for right after a week without a restart")
)

// Doubt is a span of readings, any of which may have been made as late as its end. All times are in Unix seconds.
type Doubt struct{ From, Until int64 }

// Code implements codec.Record.
func (d *Doubt) Code(c *codec.Coder) {
	codec.Int(c, 1, &d.From)
	codec.Int(c, 2, &d.Until)
}

// Record is what a side knows of its own clock and its peer's. Its methods never change its lists in place.
type Record struct {
	Doubts []Doubt // in order, and apart
	// Open begins a doubt that ends when the clocks next agree. 0 is none.
	Open int64
	// Unchecked is where this clock began, at the start or its last step, until the peer's agrees with it. It is then 0.
	Unchecked int64
	// Stepped says that it has stepped since the clocks last agreed.
	Stepped bool
	// Agreed is about when they last did.
	Agreed int64
	// Gaps are the spans, in order and apart, that may never have passed: both clocks were started anew after each.
	Gaps []Doubt
}

// Code implements codec.Record.
func (r *Record) Code(c *codec.Coder) {
	codec.List(c, 1, &r.Doubts)
	codec.Int(c, 2, &r.Open)
	codec.Int(c, 3, &r.Unchecked)
	codec.Bool(c, 4, &r.Stepped)
	codec.Int(c, 5, &r.Agreed)
	codec.List(c, 6, &r.Gaps)
}

// Report is a side's record, and what its clock reads.
type Report struct {
	Record
	Now int64
}

func (r *Record) doubt(from int64) {
	if from != 0 {
		r.Open = min(cmp.Or(r.Open, from), from)
	}
}

// Start notes that a process has begun. If the last one never compared its clock, nobody can any more.
func (r *Record) Start(now int64) {
	r.doubt(r.Unchecked)
	if now-r.Agreed > brief { // its machine may have been paused since, and have gone on with a clock that was behind
		r.doubt(r.Agreed)
	}
	r.Unchecked = max(now, earliest)
}

// Step notes that the clock has jumped from one reading to another.
func (r *Record) Step(before, now int64) {
	r.doubt(max(before, earliest))
	r.doubt(r.Agreed) // it may have been behind ever since, as that of a machine which was paused
	r.Start(now - skew)
	r.Stepped = true
}

// Inherit takes on the doubts of a machine that hands over mail, and whose clock will never be compared again.
func (r *Record) Inherit(former Record) {
	r.doubt(former.Open)
	r.doubt(former.Unchecked)
	r.Gaps = joined(slices.Concat(r.Gaps, former.Gaps))
	r.Doubts = joined(slices.Concat(r.Doubts, former.Doubts))
}

// Compare takes the peer's report, and returns nil if the clocks are known to be right.
// steady is how long ours has run without a step.
func (r *Record) Compare(now int64, steady time.Duration, peer Report) error {
	r.doubt(peer.Open)
	r.Doubts = joined(slices.Concat(r.Doubts, peer.Doubts))
	r.Gaps = joined(slices.Concat(r.Gaps, peer.Gaps))
	r.Agreed = max(r.Agreed, peer.Agreed)

	switch {
	case max(now-peer.Now, peer.Now-now) > skew:
		r.doubt(max(min(now, peer.Now), earliest))
		r.doubt(peer.Unchecked) // it may lose its disk before it is set right
		r.doubt(r.Agreed)       // one may have stood still at any time since
		return ErrDiffer
	case now < r.Agreed-2*skew && steady < settled:
		return ErrWentBack
	}
	if r.Stepped && peer.Unchecked != 0 || peer.Stepped && r.Unchecked != 0 {
		r.doubt(earliest) // no clock has run on since they last agreed, so they may have been wrong together
	}
	doubts := slices.Clone(r.Doubts)
	if r.Open != 0 {
		doubts = append(doubts, Doubt{r.Open, now})
	}
	gaps := slices.Clone(r.Gaps)
	// If either clock has run on since they last agreed, its Unchecked is 0, and there is no gap.
	if started := min(r.Unchecked, peer.Unchecked); started-r.Agreed > brief {
		gaps = append(gaps, Doubt{max(r.Agreed, earliest), started})
	}
	*r = Record{Doubts: joinedUntil(doubts, now), Gaps: joinedUntil(gaps, now), Agreed: now}
	return nil
}

// joinedUntil also cuts off what lies after now.
func joinedUntil(spans []Doubt, now int64) []Doubt {
	for i := range spans {
		spans[i].Until = min(spans[i].Until, now)
	}
	return joined(spans)
}

// joined sorts doubts, and joins those that overlap.
func joined(doubts []Doubt) (all []Doubt) {
	slices.SortFunc(doubts, func(x, y Doubt) int { return cmp.Compare(x.From, y.From) })
	for i, d := range doubts {
		switch last := len(all) - 1; {
		case d.From >= d.Until:
		case last >= 0 && (d.From <= all[last].Until || len(doubts)-i >= maxDoubts):
			all[last].Until = max(all[last].Until, d.Until)
		default:
			all = append(all, d)
		}
	}
	return all
}

// Latest returns the latest time at which either clock can have shown a reading, by today's clocks.
func (r Record) Latest(reading int64) int64 {
	if i, _ := slices.BinarySearchFunc(r.Doubts, reading, func(d Doubt, t int64) int { return cmp.Compare(d.Until, t) }); i < len(r.Doubts) && r.Doubts[i].From <= reading {
		reading = r.Doubts[i].Until
	}
	if r.Open != 0 && reading >= r.Open || r.Unchecked != 0 && reading >= r.Unchecked {
		return math.MaxInt64
	}
	latest := reading
	for _, gap := range r.Gaps {
		latest += max(gap.Until-max(gap.From, reading), 0)
	}
	return latest
}

// Differs reports whether r has more news than the passing of some time.
func (r Record) Differs(saved Record) bool {
	const hour = 3600
	return r.Open != saved.Open || r.Unchecked != saved.Unchecked || r.Stepped != saved.Stepped || !slices.Equal(r.Doubts, saved.Doubts) ||
		!slices.Equal(r.Gaps, saved.Gaps) || r.Agreed/hour != saved.Agreed/hour
}
