package history

import "slices"

// New mail that is acknowledged while the peer is silent may be missing on that peer for up to a lease. Most silences are breaks, which excuse
// more. Two are not: a pause, from which a side may wake with its lease, and a hiccup of the link. A slow disk or a narrow link is no silence.

// silences has those two, from when the other side can have noticed them. A hiccup has no Side.
type silences []Event

func newSilences(faults, events []*Event, opts Options) (all silences) {
	least := PeerWait
	if opts.StandIn {
		least = MailWait
	}
	for _, e := range slices.Concat(faults, events) {
		silence := *e
		if e.Fault == Pause { // a heartbeat may have been on its way already
			silence.Start = e.Start.add(least / 2)
		}
		if e.Fault == Pause && silence.Start <= e.End || e.Op == Hiccup && e.Wait >= least {
			all = append(all, silence)
		}
	}
	return all
}

// due returns when a linked side must show what a request has done.
func (all silences) due(request *Event, side Side) Time {
	silent := func(e Event) bool { return e.Side != request.Side && e.overlaps(request.Span) }
	if request.Op == Deliver && side != request.Side && slices.ContainsFunc(all, silent) {
		return request.End.add(Lease)
	}
	return request.End
}
