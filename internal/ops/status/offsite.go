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
	text := max(1, *s.OffsiteBehind).String() + " behind"
	if !s.OffsiteDamagedUntil.IsZero() {
		text += "; damaged before " + s.OffsiteDamagedUntil.Add(time.Second).UTC().Format(time.RFC3339)
	}
	return text
}

func (p *Pair) followed() bool {
	return slices.ContainsFunc(p.Sides[:], func(s Side) bool { return s.OffsiteBehind != nil || s.OffsiteUnfinished })
}

// judgeOffsite takes either side's copy for the pair's only if the two have had the same mail ever since it was made.
func (p *Pair) judgeOffsite() {
	var ages []Seconds
	for _, s := range p.Sides {
		if s.OffsiteBehind != nil {
			ages = append(ages, *s.OffsiteBehind)
		}
	}
	if !p.followed() {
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
	if len(ages) == 0 {
		return
	}
	behind := slices.Max(ages)
	a, b := p.Sides[0], p.Sides[1]
	safeFor := max(a.For-a.SafeAfter, b.For-b.SafeAfter)
	if p.State == Linked && slices.Min(ages) <= safeFor {
		behind = slices.Min(ages)
	}
	if behind > offsiteLate {
		p.note(Warning, "the off-site copy is %v behind: see the log of `twinbox backup --follow` or, if that has been stopped for good, run `twinbox backup --unfollow`", behind)
	}
}
