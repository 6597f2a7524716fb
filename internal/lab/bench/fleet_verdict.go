package bench

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// A verdict is what the pairs' stories come to, given the faults.
type verdict struct {
	linkEnds, unprovokedEnds                  int // each side counts its own
	refusals, healthyRefusals, movingRefusals int
	stale, renumbered, mostUIDs               int
	hit                                       map[faultKind]int           // pairs
	current, safe                             map[faultKind]time.Duration // from the repair until the last pair was
	misses, healthyWaits                      []string
}

func (v *verdict) miss(format string, args ...any) {
	v.misses = append(v.misses, fmt.Sprintf(format, args...))
}

const clockFormat = "15:04:05.000"

func (s span) String() string {
	return fmt.Sprintf("from %s for %v", s.Start.UTC().Format(clockFormat), s.End.Sub(s.Start).Round(time.Millisecond))
}

func (o *outcome) judge() *verdict {
	v := &verdict{hit: map[faultKind]int{}, current: map[faultKind]time.Duration{}, safe: map[faultKind]time.Duration{}}
	moving := map[string]move{}
	for _, m := range o.Moves {
		moving[m.User] = m
	}
	breaks := map[string][]fault{} // by pair
	for _, p := range o.Pairs {
		for _, f := range o.Faults {
			if f.hits(&p.Sides[0]) || f.hits(&p.Sides[1]) {
				v.noteRecovery(p, f)
				if f.Kind != slowDisk {
					breaks[p.Name] = append(breaks[p.Name], f)
				}
			}
		}
	}
	for _, p := range o.Pairs {
		for i := range p.Sides {
			v.judgeLink(&p.Sides[i], breaks[p.Name])
			v.judgeService(&p.Sides[i], o.Faults, moving)
		}
		v.judgeViews(p, breaks[p.Name])
	}
	for _, refusal := range o.Unrouted {
		v.miss("no server for %s %v: %s", refusal.User, refusal.span, refusal.What)
	}
	v.misses = append(v.misses, v.healthyWaits...) // last, as one busy host can have hundreds
	return v
}

// until stretches a fault to the end of the spell in which it was repaired.
func (f fault) until(spells []span) span {
	for _, spell := range spells {
		if spell.overlaps(span{f.End, f.End}) {
			return span{f.Start, spell.End}
		}
	}
	return f.span
}

func (v *verdict) noteRecovery(p *pairStory, f fault) {
	v.hit[f.Kind]++
	for _, s := range p.Sides {
		v.current[f.Kind] = max(v.current[f.Kind], f.until(s.Behind).End.Sub(f.End))
		v.safe[f.Kind] = max(v.safe[f.Kind], f.until(s.Unsafe).End.Sub(f.End))
		if !s.Watched {
			v.miss("the link of %s was not watched", s.Name)
		}
	}
}

// judgeLink lets each fault end one link. So a link that is made after the repair must last.
func (v *verdict) judgeLink(s *sideStory, breaks []fault) {
	unused := slices.Clone(breaks)
	for _, end := range s.LinkEnds {
		v.linkEnds++
		if i := slices.IndexFunc(unused, func(f fault) bool { return f.overlaps(end) }); i >= 0 {
			unused = slices.Delete(unused, i, i+1)
			continue
		}
		v.unprovokedEnds++
		v.miss("%s: a link ended with no fault, at some time %v", s.Name, end)
	}
}

// judgeService takes a side for healthy unless it is itself down or slow, or has yet to catch up after that. One that is cut off is healthy.
func (v *verdict) judgeService(s *sideStory, faults []fault, moving map[string]move) {
	healthy := func(during span) bool {
		return !slices.ContainsFunc(faults, func(f fault) bool { return f.Kind != cutOff && f.hits(s) && f.until(s.Behind).overlaps(during) })
	}
	for _, refusal := range s.Refusals {
		v.refusals++
		switch m, moved := moving[refusal.User]; {
		case !healthy(refusal.span):
		case moved && m.overlaps(refusal.span): // a move ends the account's sessions, and its old pair then defers its mail
			v.movingRefusals++
		default:
			v.healthyRefusals++
			v.miss("%s was healthy, and refused %s %v: %s", s.Name, refusal.User, refusal.span, refusal.What)
		}
	}
	for _, wait := range s.Waits {
		if healthy(wait.span) {
			v.healthyWaits = append(v.healthyWaits, fmt.Sprintf("%s was healthy, and kept %s waiting %v", s.Name, wait.User, wait.span))
		}
	}
}

func (v *verdict) judgeViews(p *pairStory, breaks []fault) {
	for _, look := range p.Stale {
		apart := func(f fault) bool {
			return f.until(p.Sides[0].Behind).overlaps(look.span) || f.until(p.Sides[1].Behind).overlaps(look.span)
		}
		if !slices.ContainsFunc(breaks, apart) {
			v.stale++
			v.miss("%s was linked, but for %s %v %s", p.Name, look.User, look.span, look.What)
		}
	}
	v.renumbered, v.mostUIDs = v.renumbered+p.Renumbered, max(v.mostUIDs, len(p.MostUIDs))
	if len(p.MostUIDs) > 1+len(breaks) {
		v.miss("%s had %d breaks, and showed one message as %q", p.Name, len(breaks), p.MostUIDs)
	}
}

func (v *verdict) figures() figures {
	f := figures{{"link_ends", v.linkEnds}, {"link_ends_without_fault", v.unprovokedEnds},
		{"refusals", v.refusals}, {"refusals_while_moving", v.movingRefusals}, {"refusals_by_healthy", v.healthyRefusals},
		{"long_waits_on_healthy", len(v.healthyWaits)}, {"stale_looks", v.stale}, {"renumbered", v.renumbered}, {"most_uids", v.mostUIDs}}
	for _, kind := range slices.Sorted(maps.Keys(v.hit)) {
		f.add(string(kind)+".pairs", v.hit[kind])
		if kind != slowDisk {
			f.add(string(kind)+".current_s", v.current[kind].Seconds())
			f.add(string(kind)+".safe_s", v.safe[kind].Seconds())
		}
	}
	return f
}
