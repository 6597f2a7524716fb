package main

import "slices"

// The gaps in a quiet folder that the runbook promises.
const (
	gapWithRegistrar = 65536
	gapWithout       = 524288
	gapUnvouched     = 38_000_000 // a new machine just turns up
	// The sides own alternating blocks of UIDs, so the next one may be up to two blocks further on, with or without a loss.
	uidBlock = 1024
)

// lodged reports whether a stand-in had to have an event's work. A side passes by one that is late, as it may be after this machine has stalled.
func (r *Round) lodged(e, loss *Event) bool {
	return loss.Lodged && !r.stalled(e.Start-2*second, e.End)
}

func (r *Round) stalled(from, to Time) bool {
	return slices.ContainsFunc(r.stalls, func(s *Event) bool { return overlaps(s, from, to) })
}

func (r *Round) judgeStandIns() {
	for _, e := range r.of("stand-in-away") {
		// The longest of some thousand answers varies by itself, by up to what counts as a stall.
		if before, during, wait := e.Waits[0], e.Waits[1], e.Waits[2]; !r.stalled(e.Start, e.End) {
			r.want(during <= before+wait+second/4, "S2", e, "the longest answer took %v beside a stand-in that was away, and %v before", during, before)
		}
	}
	r.judgeGap()
}

func (r *Round) judgeGap() {
	last, losses := r.quiet, r.faultsOf(lostDisk)
	r.quiet = nil
	for _, e := range r.of("gap") {
		if r.quiet = e; last == nil || len(losses) != 1 || r.bins.weakened || r.has(spoiled) {
			continue
		}
		r.want(e.Validity == last.Validity, "G1", e, "a quiet folder has UIDVALIDITY %d, which was %d", e.Validity, last.Validity)
		vouched := !losses[0].Machine || losses[0].Vouched
		most := uint32(gapWithout)
		if e.On && r.stalls == nil { // a registrar that is silent counts for nothing
			most = gapWithRegistrar
		} else if e.On {
			continue
		} else if !vouched {
			most = gapUnvouched
		}
		if r.has(brokenLink) || slices.ContainsFunc(r.faultsOf(down), func(f *Event) bool { return f.Side != losses[0].Side }) {
			most += most / 4 // a start without the peer skips up to half an allowance
		}
		r.want(e.Next-last.Next <= most+2*uidBlock, "G1", e, "a quiet folder goes on from UID %d to %d, a gap of over %d", last.Next, e.Next, most)
	}
}

// judgeLosses is for the mail that was acknowledged by a side which then lost its disk.
func (r *Round) judgeLosses(all map[key]*Message, ends map[key][]string, end *Event) {
	var missing *Message
	for k, m := range all {
		i := slices.IndexFunc(m.makes, func(a act) bool { return a.Op != "copy" && a.Outcome == done && r.atRisk(a.Event) })
		if i < 0 || k.plane == treePlane || m.expunges != nil || r.fates[k] == doubtful || r.mayLackScripts(m.makes[i]) {
			continue
		}
		if end.Account = k.account; r.sure(m.makes[i].Event) {
			r.want(ends[k] != nil, "S1", end, "%v was to be with a stand-in, and is in no folder", m)
		}
		if ends[k] == nil {
			missing = m
		}
	}
	losses := r.faultsOf(lostDisk)
	for _, e := range r.of("alarm") {
		told := e.On || e.Flag == rotten
		// If the witness is lost too, nothing can tell.
		if missing != nil && !slices.ContainsFunc(losses, func(f *Event) bool { return f.Machine }) && !r.bins.weakened {
			r.want(told && e.Count == 2, "L1", e, "status has health %d, and tells of a loss: %t; but %v is in no folder", e.Count, told, missing)
		} else if missing == nil && r.stalls == nil && !slices.ContainsFunc(losses, func(f *Event) bool { return !f.Lodged }) {
			r.want(!e.On, "L1", e, "status still tells of a loss that a stand-in has made good")
			unanswered := r.cutShort(losses)
			r.want(e.Unseen <= unanswered, "L1", e, "status tells of %d lost bodies, though the loss left only %d messages unanswered", e.Unseen, unanswered)
		}
	}
}

// cutShort counts the messages that lost sides were taking, and never answered for. A peer may have heard of those, and no stand-in need have their bodies.
func (r *Round) cutShort(losses []*Event) (messages int) {
	for _, e := range r.of("deliver", "append") {
		interrupts := func(loss *Event) bool { return e.Side == loss.Side && overlaps(e, loss.Start-second/4, loss.Start) }
		if e.Outcome == unknown && slices.ContainsFunc(losses, interrupts) {
			messages += max(1, len(e.Mail))
		}
	}
	return messages
}
