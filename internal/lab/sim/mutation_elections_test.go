package sim

import "twinbox.dev/twinbox/internal/lab/sim/judge"

// The rules by which a side's clients go on before an account has joined. See journal/one-election.md.
func init() {
	const slow, roll, glance = "core/protocol/slowreport.go", "core/protocol/roll.go", "core/protocol/glance.go"
	const presume = "core/protocol/presume.go"
	seen := func(rule string, caughtBy judge.Promise, file, old, new string) {
		row := mutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{file, old, new}}
		mutations = append(mutations, row)
	}
	rare := func(rule, caughtBy, file, old, new string) {
		row := rareMutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{file, old, new}}
		rareMutations = append(rareMutations, row)
	}
	seen("roll: heeding what is on it", judge.Lost, roll, "hash < r.end && !found", "hash < r.end && (!found || true)")
	rare("waiting for a roll's pages", "TestARollIsShortAndOmitsNothingThatIsQueued", roll, "hash < r.end && !found", "r.end > 0 && !found")
	rare("a notice voiding the roll", "TestANoticeVoidsTheRoll", roll, " && p.noticed == 0", " && (p.noticed == 0 || !p.peerThrough)")
	seen("roll: a glance finding new mail", judge.Lost, "core/merge/glance.go", " || len(a.pending(f)) > 0", "")
	seen("roll: a taken lead winning", Stuck, "core/protocol/place.go", "case b.Takes, b.Parted:", "case b.Parted:")
	rare("taking only what is on our own roll", "TestASideTakesTheLeadOnlyOfWhatThePeerHasNotChanged", roll, "l.queue != nil && l.queue.has(t.name)", "true")
	rare("taking nothing from a side that is alone", "TestASideTakesTheLeadOnlyOfWhatThePeerHasNotChanged", roll, " && (ours.Alone || !l.roll.alone)", "")
	rare("reporting in spite of a presumption", "TestAJoinByTheRollTakesOneRoundTripUnlessThereIsAReport", presume, "len(l.Touched) == 0 && ", "")
	rare("passing over a presumed verdict", "TestAJoinByTheRollTakesOneRoundTripUnlessThereIsAReport", presume, "m.Verdict = nil", "")
	rare("no glance before a jump", "TestAGlanceShowsOnlyWhatNeedsNoNewMark", glance, "plain && jumped", "plain && (jumped || true)")
	rare("a glance only under a mark that has not left", "TestAGlanceShowsOnlyWhatNeedsNoNewMark", "core/protocol/account.go", "exported: true}", "exported: true, markedApart: newMarkedApart(l.Mark)}")
	rare("no glance at what was numbered after the bid", "TestAGlanceShowsNothingThatWasNumberedAfterTheBid", "core/merge/glance.go", " && f.Revision <= g.Until", "")
	rare("a report ahead resting on what is durable", "TestAReportAheadWaitsForItsViewsAndForNoLaterMail", slow, "Ticket: s.ticket}", "Ticket: 0}")
}
