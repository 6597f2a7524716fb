package status

import (
	"slices"
	"time"
)

// offsiteLate is how far the off-site copy may be behind.
const offsiteLate Seconds = 60

func ageOf(t *time.Time) *Seconds {
	if t == nil {
		return nil
	}
	return new(seconds(max(0, time.Since(*t))))
}

func (s Side) offsite() string {
	if s.OffsiteBehind == nil {
		return "none yet"
	}
	return max(1, *s.OffsiteBehind).String() + " behind"
}

// judgeOffsite takes either side's copy for the pair's only while the two have the same mail.
func (p *Pair) judgeOffsite() {
	var ages []Seconds
	for _, s := range p.Sides {
		if s.OffsiteBehind != nil {
			ages = append(ages, *s.OffsiteBehind)
		}
	}
	if len(ages) == 0 {
		return
	}
	for _, s := range p.Sides {
		if s.OffsiteBehind == nil && s.Error == "" && p.State != Rebuilding {
			p.note(Warning, "side %s is not in the off-site copy yet: if that lasts, see the log of `twinbox backup --follow`", s.Side)
		}
	}
	if p.Sides[0].OffsiteUpkeepFails || p.Sides[1].OffsiteUpkeepFails {
		p.note(Warning, "the off-site copy can't be pruned, or its locks renewed: see the log of `twinbox backup --follow`")
	}
	behind := slices.Max(ages)
	if p.State == Linked {
		behind = slices.Min(ages)
	}
	if behind > offsiteLate {
		p.note(Warning, "the off-site copy is %v behind: see the log of `twinbox backup --follow` or, if that has been stopped for good, run `twinbox backup --unfollow`", behind)
	}
}
