package history

import "slices"

// A register is something of which the later change wins: a flag, or a message's folder.
//
// One change is later than another only if its server already knew of the other.
// Between changes made in ignorance of each other the servers' clocks decide,
// and no promise depends on those: either may win.
type register[T comparable] struct {
	initial T
	writes  []write[T]
}

type write[T comparable] struct {
	value T
	effect
}

// effect is a request, with when each side comes to know of it.
type effect struct {
	*Event
	certain  bool
	onA, onB Span
	timeline *timeline
}

func (t *timeline) effect(e *Event) effect {
	return effect{e, t.certain(e), t.landing(e, A), t.landing(e, B), t}
}

func (e effect) on(side Side) Span {
	if side == A {
		return e.onA
	}
	return e.onB
}

// mayShow reports whether the effect may have reached the server of a read.
func (e effect) mayShow(read *Event) bool { return e.on(read.Side).Start <= read.End }

// mustShow reports whether the effect had certainly reached the server of a read.
// On a link that is as soon as it is answered, even if a later break finds it on one disk.
func (e effect) mustShow(read *Event) bool {
	return e.certain && (e.on(read.Side).End < read.Start || e.timeline.silences.due(e.Event, read.Side) < read.Start && len(e.timeline.during(read.Span)) == 0)
}

// values lists what a read may find.
func (r *register[T]) values(read *Event) []T {
	var values []T
	if !slices.ContainsFunc(r.writes, func(w write[T]) bool { return w.mustShow(read) }) {
		values = append(values, r.initial)
	}
	for _, w := range r.writes {
		replaces := func(later write[T]) bool { return later.mustShow(read) && w.on(later.Side).End < later.Start }
		if w.mayShow(read) && !slices.Contains(values, w.value) && !slices.ContainsFunc(r.writes, replaces) {
			values = append(values, w.value)
		}
	}
	return values
}

// dropIdle removes the writes that certainly changed nothing, as those must not win over one that did.
func (r *register[T]) dropIdle() {
	for i := 0; i < len(r.writes); {
		w := r.writes[i]
		others := register[T]{r.initial, slices.Delete(slices.Clone(r.writes), i, i+1)}
		if w.answered() && slices.Equal(others.values(w.Event), []T{w.value}) {
			r.writes = others.writes
		} else {
			i++
		}
	}
}
