package clock

import (
	"errors"
	"reflect"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
)

const (
	day   = 24 * 3600
	today = 20_000 * day
)

// pair is the two sides' records.
type pair [2]Record

// meet has a ask and b answer, as the servers do.
func (p *pair) meet(nowA, nowB int64, steady time.Duration) error {
	fromA, fromB := Report{p[0], nowA}, Report{p[1], nowB}
	return errors.Join(p[0].Compare(nowA, steady, fromB), p[1].Compare(nowB, steady, fromA))
}

func (p *pair) start(now int64) error {
	p[0].Start(now)
	p[1].Start(now)
	return p.meet(now, now, 0)
}

// Each story begins with two right clocks, and ends a day later. Something is dated meanwhile.
func TestAReadingCountsFromWhenItsClockWasKnownToBeRight(t *testing.T) {
	const end = today + day
	for name, c := range map[string]struct {
		story        func(p *pair)
		reading, due int64
	}{
		"nothing happens":    {func(p *pair) {}, today + 5, today + 5},
		"both are restarted": {func(p *pair) { _ = p.start(today + 100) }, today + 5, today + 5},
		"a is down for a day, and b runs on": {func(p *pair) {
			_ = p.meet(today+60, today+60, 0)
			p[0].Start(end)
		}, today + 5, today + 5},
		"both are down for an hour, or have gained one": {func(p *pair) {
			_ = p.meet(today+60, today+60, 0)
			_ = p.start(today + 60 + 3600)
		}, today + 5, today + 5 + 3600},
		"both are down for an hour, and b for longer": {func(p *pair) {
			_ = p.meet(today+60, today+60, 0)
			p[0].Start(today + 60 + 3600)
			p[1].Start(end)
		}, today + 5, today + 5 + 3600},
		"a is right but alone": {func(p *pair) { p[0].Start(today + 100) }, today + 200, today + 200},
		"a is behind, and is restarted": {func(p *pair) {
			p[0].Start(today - 40*day)
			p[0].Start(end)
		}, today - 40*day + 5, end},
		"a's clock stood still while it was down": {func(p *pair) {
			p[0].Start(today + 100)
			p[0].Start(end)
		}, today + 200, end},
		"a starts in 1970, and is set": {func(p *pair) {
			p[0].Start(0)
			p[0].Step(500, today+1000)
		}, 400, end},
		"a is put back while it runs": {func(p *pair) {
			p[0].Step(today+100, today-40*day)
			p[0].Step(today-39*day, end)
		}, today - 40*day + 5, end},
		"a's step leaves alone what was dated before they agreed": {func(p *pair) {
			_ = p.meet(today+60, today+60, 0)
			p[0].Step(today+100, today+1000)
		}, today + 5, today + 5},
		"a's step puts in doubt what was dated since they agreed": {func(p *pair) { p[0].Step(today+100, today+1000) }, today + 5, end},
		"a is behind, and loses its disk": {func(p *pair) {
			p[0].Start(today - 40*day)
			_ = p.meet(today-40*day+100, today+100, 0)
			p[0] = Record{}
			p[0].Start(end)
		}, today - 40*day + 5, end},
		"both are behind, and are restarted": {func(p *pair) {
			_ = p.start(today - 40*day)
			_ = p.start(end)
		}, today - 40*day + 5, end},
		"both jump ahead": {func(p *pair) {
			p[0].Step(today+100, end)
			p[1].Step(today+100, end)
		}, today - 5, end},
	} {
		t.Run(name, func(t *testing.T) {
			var p pair
			err := p.start(today)
			c.story(&p)
			if err := errors.Join(err, p.meet(end, end, 0)); err != nil {
				t.Fatal(err)
			}
			for side, r := range p {
				if got := r.Latest(c.reading); got != c.due {
					t.Errorf("side %d counts from %d, want %d", side, got, c.due)
				}
			}
		})
	}
}

// Bug M1. A machine that is paused goes on where it was, and neither its process nor its clock shows that.
func TestAClockThatStoodStillInARunningProcess(t *testing.T) {
	const resumed = today + 40*day
	for name, noticed := range map[string]func(p *pair){
		"it is set":       func(p *pair) { p[0].Step(today+300, resumed+300) },
		"it is restarted": func(p *pair) { p[0].Start(resumed + 400) },
		"it is compared, and then restarted": func(p *pair) {
			_ = p.meet(today+300, resumed+300, 0)
			p[0].Start(resumed + 400)
		},
	} {
		var p pair
		err := p.start(today)
		noticed(&p)
		if err := errors.Join(err, p.meet(resumed+500, resumed+500, 0)); err != nil || p[1].Latest(today+100) < resumed+100 {
			t.Errorf("%s: what was dated just after the pause counts from %d, want %d or later (%v)", name, p[1].Latest(today+100), resumed+100, err)
		}
	}
}

func TestClocksThatWereAheadTogetherAreTrustedAgain(t *testing.T) {
	var p pair
	_ = p.start(today + 1000*day)
	if err := p.start(today); !errors.Is(err, ErrWentBack) {
		t.Errorf("got %v", err)
	}
	if err := errors.Join(p.meet(today+7*day, today+7*day, settled), p.start(today+8*day)); err != nil {
		t.Error(err)
	}
}

func TestTheRecordIsBounded(t *testing.T) {
	var p pair
	const rounds = 2 * maxDoubts
	for i := range int64(rounds) {
		_ = p.meet(today+i*day, today+i*day, 0)
		p[0].Start(today + i*day)
		_ = p.start(today + i*day + 200)
	}
	last := int64(today + (rounds-1)*day)
	if r := p[0]; max(len(r.Doubts), len(r.Gaps)) > maxDoubts || r.Latest(today+5) < today+200 || r.Latest(last-5) != last-5+200 {
		t.Errorf("got %v", r)
	}
}

func TestAllOfTheRecordIsSaved(t *testing.T) {
	saved := Record{Doubts: []Doubt{{1, 2}}, Open: 3, Unchecked: 4, Stepped: true, Agreed: 5, Gaps: []Doubt{{6, 7}}}
	var read Record
	if err := codec.Decode(codec.Append(nil, &saved), &read); err != nil || !reflect.DeepEqual(read, saved) {
		t.Errorf("got %v, %v", read, err)
	}
}
