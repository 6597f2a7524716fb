package history

import "slices"

// An episode is a run of faults, and lasts until the record proves that the
// account's sides are linked again. Outside episodes the pair must look like one server.
type episode struct {
	Span
	faults []*Event
	breaks []Time // when each break of the link began; faults that overlap make one
	healed Time   // when the last fault ended
	// ahead is since when a side may have been going ahead of its peer as it began, or else its Start.
	ahead Time
	// current is when each side must show what the other had acknowledged.
	current Time
	marked  bool // a side may have had a live mark when it began
}

func (ep *episode) add(f *Event) {
	if len(ep.faults) == 0 || f.Start > ep.healed {
		ep.breaks = append(ep.breaks, f.Start)
	}
	ep.faults = append(ep.faults, f)
	ep.healed = max(ep.healed, f.End)
}

// split reports whether both sides may have served alone. A side that merely
// was away did not: it tries its peer first. But if it had gone ahead of that peer, it comes to the same.
func (ep *episode) split() bool {
	if ep.marked {
		return true
	}
	away := map[Side]bool{}
	for _, f := range ep.faults {
		if f.Fault == Link || f.Fault == BadDisk {
			return true
		}
		away[f.Side] = true
	}
	return away[A] && away[B]
}

func (ep *episode) lostDisk() bool {
	return slices.ContainsFunc(ep.faults, func(f *Event) bool { return f.Fault == LoseDisk })
}

// timeline knows when an account's sides were certainly linked, and so what each could know when.
type timeline struct {
	*arrears
	episodes []*episode
	settled  Time // the end of the final Settle
}

func newTimeline(faults, events []*Event, arrears *arrears, opts Options) *timeline {
	t := &timeline{arrears: arrears, settled: never}
	for _, e := range events {
		if e.Op == Settle && e.Final {
			t.settled = e.End
		}
	}
	proofs := linkProofs(events)
	finish := func(ep *episode) Time {
		end := min(ep.healed.add(ConvergeLimit), max(t.settled, ep.healed))
		for _, p := range proofs {
			if p.Start >= ep.healed.add(Calm) {
				end = min(end, p.End)
			}
		}
		return end
	}

	// For all we know, both sides had only just started when the record began.
	ep := &episode{}
	for _, side := range Sides() {
		ep.add(&Event{Op: Inject, Fault: Kill, Side: side, Span: Span{always, events[0].Start}})
	}
	for _, f := range faults {
		if !isBreak(f) {
			continue
		}
		if ep.End = finish(ep); ep.End < f.Start {
			t.episodes = append(t.episodes, ep)
			ep = &episode{Span: Span{Start: f.Start}}
		}
		ep.add(f)
	}
	ep.End = finish(ep)
	t.episodes = append(t.episodes, ep)
	for _, ep := range t.episodes {
		ep.ahead, ep.current = widen(Span{ep.Start, ep.Start}, t.ahead).Start, ep.End
		ep.marked = widen(Span{ep.Start, ep.Start}, t.marked).Start < ep.Start
		if opts.Timing && t.joinsAtOnce(ep, events) {
			ep.current = min(ep.End, ep.healed.add(Current))
		}
	}
	return t
}

// joinsAtOnce reports whether the account's facts can cross in a second after an episode, and nothing else may hold up its join.
func (t *timeline) joinsAtOnce(ep *episode, events []*Event) bool {
	const fewChanges = 1000 // some 300 kB
	changes := 0
	for _, e := range events {
		if e.overlaps(Span{ep.ahead, ep.End}) && !slices.Contains([]Op{Login, List, Look, Watch, Fetch}, e.Op) {
			changes++
		}
	}
	// After links that die young, the wait for the next one grows.
	return changes <= fewChanges && len(ep.faults) == 1 && ep.faults[0].Fault != BadDisk && !ep.lostDisk() && !t.sickDuring(ep.Span, anySickness)
}

// linkProofs returns spans within which the sides agreed on a verdict: from the
// sending of a message until both had shown it under one UID. Alone, they can't do that.
func linkProofs(events []*Event) []Span {
	type shown struct {
		side            Side
		folder, message string
		Number
	}
	sent := map[string]Time{}
	seen := map[shown]Time{}
	var proofs []Span
	for _, e := range events {
		if _, ok := sent[e.Message]; !ok && (e.Op == Deliver || e.Op == Append) {
			sent[e.Message] = e.Start
		}
	}
	for _, e := range events {
		if e.Op != Look || e.View == nil {
			continue
		}
		for _, entry := range e.View.Entries {
			key := shown{e.Side, e.Folder, entry.Message, Number{e.View.Validity, entry.UID}}
			if at, ok := seen[key]; ok && at <= e.End {
				continue
			}
			seen[key] = e.End
			key.side = e.Side.Other()
			if at, ok := seen[key]; ok {
				proofs = append(proofs, Span{sent[entry.Message], max(at, e.End)})
			}
		}
	}
	return proofs
}

// during returns the episodes that overlap s.
func (t *timeline) during(s Span) []*episode {
	from, _ := slices.BinarySearchFunc(t.episodes, s.Start, func(ep *episode, start Time) int {
		if ep.End < start {
			return -1
		}
		return 1
	})
	to := from
	for to < len(t.episodes) && t.episodes[to].Start <= s.End {
		to++
	}
	return t.episodes[from:to]
}

// threats adds to those the episodes that may have come while the peer had yet to store what was done during s.
func (t *timeline) threats(s Span) []*episode { return t.during(Span{s.Start, widen(s, t.ahead).End}) }

// anyFault reports whether a fault of the episodes that overlap s matches.
func (t *timeline) anyFault(s Span, match func(*Event) bool) bool { return anyOf(t.during(s), match) }

func anyOf(episodes []*episode, match func(*Event) bool) bool {
	return slices.ContainsFunc(episodes, func(ep *episode) bool { return slices.ContainsFunc(ep.faults, match) })
}

// serving reports whether side may refuse nothing during s. One that was only away may not, from when it is back.
func (t *timeline) serving(side Side, s Span) bool {
	return !t.sickDuring(s, slowDiskOf(side)) && !t.anyFault(s, func(f *Event) bool {
		return f.Side == side && f.Start <= s.End && (f.End >= s.Start || f.Fault == LoseDisk || f.Fault == BadDisk)
	})
}

// healthy reports whether side has no trouble of its own during s, and has caught up after any.
func (t *timeline) healthy(side Side, s Span) bool {
	return !t.anyFault(s, func(f *Event) bool { return f.Side == side && f.Start <= s.End })
}

// onlyPlanned reports whether s falls in a planned restart, with nothing else amiss.
func (t *timeline) onlyPlanned(s Span) bool {
	return len(t.during(s)) > 0 && !t.anyFault(s, func(f *Event) bool { return f.Fault != Stop })
}

// apart reports whether x, and then y, may have been served by two sides that knew nothing of each other.
func (t *timeline) apart(x, y *Event) bool {
	return x.Side != y.Side && slices.ContainsFunc(t.threats(x.Span), func(ep *episode) bool {
		return ep.overlaps(y.Span) && ep.split()
	})
}

// atRisk reports whether what e did or saw may have been held by one disk only, which was then lost.
func (t *timeline) atRisk(e *Event) bool {
	oneDisk := e.Span
	if e.Op == Deliver || e.Op == Append || e.Op == Copy {
		oneDisk.End = t.onBothDisks(e)
	}
	// A look may have shown a change that was never acknowledged.
	acknowledged := e.Outcome == OK && e.Op != Look && e.Op != Watch && e.Op != Fetch
	return anyOf(t.threats(oneDisk), func(f *Event) bool {
		return f.Fault == LoseDisk && f.Side == e.Side && e.Start <= f.End && f.AsOf <= e.End && !(f.Lodged && acknowledged)
	})
}

// certain reports whether e took effect for good.
func (t *timeline) certain(e *Event) bool { return e.Outcome == OK && !t.atRisk(e) }

// landing is when e's effect, if it has one, reaches side: not before Start, and by End.
func (t *timeline) landing(e *Event, side Side) Span {
	lands := Span{e.Start, t.silences.due(e, side)}
	episodes := t.threats(e.Span)
	// A side that was merely away, from a peer with no trouble, catches up before it shows anything.
	mayLag := anyOf(episodes, func(f *Event) bool { return f.Side != side || f.Fault == BadDisk })
	if e.answered() && (side == e.Side || !mayLag) {
		return lands
	}
	if len(episodes) == 0 {
		return Span{e.Start, max(e.End, t.settled)}
	}
	if last := episodes[len(episodes)-1]; e.answered() {
		lands.End = max(lands.End, last.current)
	} else {
		lands.End = max(e.End, last.End)
	}
	for _, f := range episodes[0].faults {
		if side != e.Side && f.Severed.overlaps(Span{e.Start, e.Start}) {
			lands.Start = max(lands.Start, f.Severed.End)
		}
	}
	return lands
}
