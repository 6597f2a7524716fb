package history

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// A side may go ahead of a peer that is late, and bodies follow their facts. Neither is a break, and by
// themselves they excuse nothing: the pair must still look like one server. But for a while something
// is on one disk only, and that matters if a break comes just then.

// arrears knows when one side may have been behind the other, in any account.
type arrears struct {
	sick []*Event // slow disks and narrow links
	// ahead is when a side may have answered a client without its peer's disk.
	ahead []Span
	// marked is the part of that in which more than a delivery may have gone ahead, which takes a mark.
	marked []Span
	// unsafe is that, and when bodies may still have been crossing after a break.
	unsafe       []Span
	safe, delays []*Event // by Start

	silences silences
}

func isSickness(f *Event) bool { return f.Fault == SlowDisk || f.Fault == NarrowLink }

// isBreak tells the faults after which a side may serve alone.
func isBreak(f *Event) bool { return f.Fault != Damage && !isSickness(f) }

func newArrears(faults, events []*Event, opts Options) *arrears {
	r := &arrears{silences: newSilences(faults, events, opts)}
	for _, e := range events {
		if e.Op == Safe {
			r.safe = append(r.safe, e)
		} else if e.Op == Delay {
			r.delays = append(r.delays, e)
		}
	}
	for _, f := range faults {
		if isSickness(f) {
			r.sick, r.ahead = append(r.sick, f), append(r.ahead, r.untilSafe(f.Span))
		} else if isBreak(f) {
			r.unsafe = append(r.unsafe, r.untilSafe(f.Span))
		}
	}
	r.marked, r.unsafe = slices.Clone(r.ahead), union(r.unsafe)
	// Whatever made the peer late, the first client to meet that has waited for it.
	for _, e := range events {
		least := PeerWait
		if opts.StandIn && e.Op == Deliver && e.Wait >= MailWait {
			least = min(least, MailWait+r.usualRoundTrip(e))
		}
		if e.Wait < least || !e.answered() || e.Op == Watch || e.Op == Expunge { // those two start before their commands
			continue
		}
		waiting := Span{e.Start, e.Start.add(least)}
		if slices.ContainsFunc(faults, func(f *Event) bool { return isBreak(f) && f.overlaps(waiting) }) {
			continue
		}
		lag := r.untilSafe(e.Span)
		r.ahead = append(r.ahead, lag)
		if e.Wait < PeerWait { // others go ahead with no wait of their own, but only once the peer is that late
			lag.Start = e.Start.add(PeerWait)
		}
		if lag.Start <= lag.End {
			r.marked = append(r.marked, lag)
		}
	}
	r.ahead, r.marked, r.unsafe = union(r.ahead), union(r.marked), union(slices.Concat(r.ahead, r.unsafe))
	return r
}

// usualRoundTrip returns the shortest that a request's side may go by. It remembers a lease of them, through any break.
func (r *arrears) usualRoundTrip(e *Event) (shortest time.Duration) {
	const memory = Lease + Calm/2
	since := widen(Span{e.Start.add(-memory), e.End}, r.unsafe).Start
	if since < e.Start.add(-memory) {
		since = since.add(-memory)
	}
	for _, d := range r.delays {
		if d.End <= since {
			shortest = d.Wait
		} else if d.Start <= e.End {
			shortest = min(shortest, d.Wait)
		}
	}
	return shortest
}

// untilSafe extends a span until all that was done in it is on both disks.
func (r *arrears) untilSafe(s Span) Span {
	end := s.End.add(ConvergeLimit)
	for _, safe := range r.safe {
		if safe.Start >= s.End {
			end = min(end, safe.End)
		}
	}
	return Span{s.Start, end}
}

// union merges the spans that overlap, and sorts them.
func union(spans []Span) (merged []Span) {
	for _, s := range slices.SortedFunc(slices.Values(spans), func(x, y Span) int { return cmp.Compare(x.Start, y.Start) }) {
		if last := len(merged) - 1; last >= 0 && merged[last].overlaps(s) {
			merged[last].End = max(merged[last].End, s.End)
		} else {
			merged = append(merged, s)
		}
	}
	return merged
}

// widen extends s over those of the spans that it overlaps.
func widen(s Span, spans []Span) Span {
	wide := s
	for _, other := range spans {
		if other.overlaps(s) {
			wide = Span{min(wide.Start, other.Start), max(wide.End, other.End)}
		}
	}
	return wide
}

// onBothDisks is when what a request did, its body included, is certainly on both.
func (r *arrears) onBothDisks(e *Event) Time { return widen(e.Span, r.unsafe).End }

// sickDuring reports whether a slow disk or a narrow link that matches was in force during s, or not yet made up for.
func (r *arrears) sickDuring(s Span, match func(*Event) bool) bool {
	return slices.ContainsFunc(r.sick, func(f *Event) bool { return match(f) && r.untilSafe(f.Span).overlaps(s) })
}

func anySickness(*Event) bool { return true }

func slowDiskOf(side Side) func(*Event) bool {
	return func(f *Event) bool { return f.Fault == SlowDisk && f.Side == side }
}

// mayWaitForSlowLeader reports whether the peer of a request's side has a slow disk, and may have a live mark in the account.
func (a *account) mayWaitForSlowLeader(e *Event) bool {
	peer := e.Side.Other()
	if e.Op == Deliver || !a.sickDuring(e.Span, slowDiskOf(peer)) {
		return false
	}
	before := Span{widen(e.Span, a.unsafe).Start, e.End}
	return slices.ContainsFunc(a.events, func(shown *Event) bool {
		return shown.Side == peer && shown.Op != Deliver && shown.Op != Login && shown.Outcome != Unreached && shown.overlaps(before)
	})
}

// gaveUpOnSlowBody reports whether a server said BYE to a read whose body was slow to come from its peer. NO is never right for that.
func (a *account) gaveUpOnSlowBody(e *Event) bool {
	reads := e.Op == Fetch || e.Op == Look || e.Op == Watch
	return reads && e.Outcome == Deferred && strings.Contains(e.Reply, "BYE") && a.sickDuring(e.Span, anySickness)
}

// A withdrawal is a break that may have left a side with a message's fact, and without its body. That side
// then takes the UID back, and the message is hidden until it gets a new one.
type withdrawal struct {
	Span        // from the break, until the body has certainly crossed
	holder Side // has the body
	shared Time // from when that side may hide the message too, as the sides have joined
}

// allowWithdrawals notes the breaks that may have stranded the body that a request stored.
func (a *account) allowWithdrawals(m *message, stored *Event) {
	if stored.Op == Look {
		return
	}
	oneDisk := Span{stored.Start, a.onBothDisks(stored)}
	for _, ep := range a.during(oneDisk) {
		for _, f := range ep.faults {
			if f.Start > always && f.Start <= oneDisk.End && strands(f, stored) {
				w := withdrawal{a.untilSafe(Span{f.Start, ep.healed}), stored.Side, f.End}
				if f.Fault == LoseDisk {
					w.shared = f.Start
				}
				m.withdrawals = append(m.withdrawals, w)
			}
		}
	}
}

// strands reports whether a fault may have come between a request's fact and its body.
func strands(f, stored *Event) bool {
	switch {
	case stored.Start > f.End:
		return false
	case f.Fault == Link:
		return f.Severed.Start == 0 || stored.Start < f.Severed.Start
	case f.Fault == LoseDisk: // which may have withdrawn it, so that the sound side has to
		return stored.Side == f.Side || stored.Start <= f.Start
	case f.Fault == BadDisk: // a full disk can't take the body either
		return true
	}
	return stored.Side == f.Side // a side that was away doesn't come back alone
}

// mayHide reports whether the server of a request may have withdrawn the message.
func (m *message) mayHide(e *Event) bool {
	return slices.ContainsFunc(m.withdrawals, func(w withdrawal) bool {
		return w.overlaps(e.Span) && (e.Side != w.holder || e.End >= w.shared)
	})
}
