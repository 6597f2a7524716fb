package history

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// The figures that the documents give.
const (
	// Lease is the default lease time.
	Lease = 2 * time.Second
	// ConvergeLimit is how long sides that can talk may take to agree.
	ConvergeLimit = 60 * time.Second
	// Calm is how long after a fault a lease may still lapse because of it.
	Calm = Lease / 2
	// PeerWait is how long a side waits for its peer's disk before it goes ahead, at the least.
	PeerWait = 250 * time.Millisecond
	// MailWait and a round trip is the same for a delivery, beside a stand-in on a third machine.
	MailWait = 50 * time.Millisecond
	// WaitLimit is how long a healthy server may keep a client waiting.
	WaitLimit = 3 * time.Second
	// Current is how long after the link is back a side may still show a stale folder, if the account's facts can cross in a second.
	Current = 2 * time.Second
)

// Options adapt a check to the machines that made the record.
type Options struct {
	// Timing says that the machines were fast enough to be judged by the clock, so
	// that a long wait is a violation. Without it a reply that is slow for no recorded
	// reason counts as a fault of the link, as a starved server does lose its lease.
	Timing bool
	// Skew is how far the clocks that timed the faults may be from the clients'.
	// All clients of one account must share a clock.
	Skew time.Duration
	// StandIn says that the pair had one on a third machine, and so made a delivery wait only for MailWait.
	StandIn bool
}

// account is the part of a record that concerns one account. Accounts share nothing but faults.
type account struct {
	*Report
	*timeline
	name     string
	events   []*Event // by Start
	looks    []*Event // the Looks that saw something
	folders  folders
	messages map[string]*message
}

// Check judges a record. It raises no alarm about anything that the documents
// permit, however the requests with no clear answer turned out.
func Check(events []Event, opts Options) *Report {
	report := newReport()
	report.Events = len(events)
	sorted := make([]*Event, len(events))
	for i := range events {
		sorted[i] = &events[i]
	}
	slices.SortStableFunc(sorted, byStart)

	var faults []*Event
	accounts := map[string][]*Event{}
	for _, e := range sorted {
		if e.Op == Inject {
			widened := *e
			widened.Span = Span{e.Start.add(-opts.Skew), e.End.add(opts.Skew)}
			if e.Fault == BadMetadata {
				widened.Fault, widened.AsOf = LoseDisk, never // the disk that comes back lacks nothing
			}
			faults = append(faults, &widened)
		} else if e.Op != Safe && e.Op != Hiccup && e.Op != Delay {
			accounts[e.Account] = append(accounts[e.Account], e)
		}
	}
	report.Faults = len(faults)
	if !opts.Timing {
		faults = withStalls(faults, sorted)
		report.Stalls = len(faults) - report.Faults
	}
	if !report.holds(Converges, len(accounts) > 0) {
		report.blame(Converges, "the record", "it holds no requests")
	}

	arrears := newArrears(faults, sorted, opts)
	for _, name := range slices.Sorted(maps.Keys(accounts)) {
		a := &account{Report: report, name: name, events: accounts[name]}
		for _, e := range a.events {
			if e.Op == Look && e.View != nil {
				a.looks = append(a.looks, e)
			}
		}
		a.timeline = newTimeline(faults, a.events, arrears, opts)
		a.folders = a.readFolders()
		a.messages = a.readMessages()

		a.checkService(opts)
		a.checkBytes()
		a.checkLooks()
		a.checkNumbers()
		a.checkRenumbering()
		a.checkEnd()
	}
	return report
}

func byStart(x, y *Event) int { return cmp.Compare(x.Start, y.Start) }

// withStalls adds a fault for each stretch in which replies were slow for no recorded reason.
func withStalls(faults, events []*Event) []*Event {
	all := slices.Clone(faults)
	var stall *Event
	for _, e := range events {
		explains := func(f *Event) bool { return f.Fault != Damage && f.overlaps(e.Span) }
		if e.Wait < Calm || slices.ContainsFunc(faults, explains) {
			continue
		}
		span := Span{e.Start.add(-Lease), e.End}
		if stall == nil || !stall.overlaps(span) {
			stall = &Event{Op: Inject, Fault: Link, Span: span}
			all = append(all, stall)
		}
		stall.End = max(stall.End, span.End)
	}
	slices.SortStableFunc(all, byStart)
	return all
}

// about names something of this account in a violation.
func (a *account) about(thing string) string { return a.name + " " + thing }

// checkService checks that healthy servers answer, soon, and that nothing bounces.
func (a *account) checkService(opts Options) {
	for _, e := range a.events {
		if e.Side == "" {
			continue
		}
		if e.Op == Deliver && !a.holds(NoBounce, e.Outcome != Bounced) {
			a.blame(NoBounce, a.about(e.Message), "%v got %q", e, e.Reply)
		}
		if !a.serving(e.Side, e.Span) {
			continue
		}
		a.checkWait(e, opts)
		if e.Unnumbered && !a.holds(Available, len(a.during(e.Span)) > 0 || slices.ContainsFunc(a.marked, e.overlaps) || a.folders.deletedDuring(e)) {
			a.blame(Available, a.about(e.String()), "gave no new UID, though the peer was keeping up")
		}
		// A folder that comes and goes may be missing, or end the sessions in it.
		fleeting := slices.ContainsFunc(e.folders(), func(name string) bool { return !a.folders.fixed(name) })
		served := e.Outcome == OK || e.Outcome == Unclear
		if e.Outcome == Refused {
			served = !a.folders.known(e)
		} else if fleeting {
			served = e.Outcome != Deferred && e.Outcome != Unreached
		}
		if e.Outcome != Bounced && !a.holds(Available, served || a.gaveUpOnSlowBody(e)) {
			a.blame(Available, a.about(e.String()), "a healthy server left it %s: %s", e.Outcome, e.Reply)
		}
	}
}

func (a *account) checkWait(e *Event, opts Options) {
	limit := WaitLimit
	if a.onlyPlanned(e.Span) && !a.sickDuring(e.Span, anySickness) {
		limit = Calm // waiting out a lease would take longer
	}
	if !a.healthy(e.Side, e.Span) || e.Wait > limit && a.mayWaitForSlowLeader(e) {
		return
	}
	a.LongestWait = max(a.LongestWait, e.Wait)
	if opts.Timing && !a.holds(Prompt, e.Wait <= limit) {
		a.blame(Prompt, a.about(e.String()), "waited %v, and the limit is %v", e.Wait, limit)
	}
}

// checkBytes checks every body that was fetched against the one that was sent.
func (a *account) checkBytes() {
	added := map[string]string{}
	for _, e := range a.events {
		if e.Op != Fetch || e.Outcome != OK {
			continue
		}
		m := a.messages[e.Message]
		if m == nil {
			continue // checkLooks reports it
		}
		if _, seen := added[e.Message]; !seen && m.origin.Op == Deliver {
			added[e.Message] = e.Added
		}
		if !a.holds(Bytes, e.Sum == m.origin.Sum && e.Added == added[e.Message]) {
			a.blame(Bytes, a.about(e.Message), "%v got %q and then %s, not %q and then %s",
				e, e.Added, e.Sum, added[e.Message], m.origin.Sum)
		}
	}
}
