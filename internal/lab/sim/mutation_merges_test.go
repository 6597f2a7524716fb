package sim

import "twinbox.dev/twinbox/internal/lab/sim/judge"

// The rules for repeats, and for moves that cross other moves or deletions.
func init() {
	seen := func(rule string, caughtBy judge.Promise, file, old, new string) {
		row := mutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{file, old, new}}
		mutations = append(mutations, row)
	}
	seen("the pair's time", judge.Lost, "core/merge/repeats.go", "(byAges || byPairsTime)", "(byAges || byPairsTime && false)")
	seen("quarantine for a doubtful repeat", judge.Lost, "core/merge/repeats.go", "		a.keepDoubtfulRepeat(own.Message, told.Message)\n", "")
	seen("a deletion after the same move", judge.Undeleted, "core/merge/facts.go", " || movedAlike(m, tombstone)", "")
	seen("a deletion after another move", judge.Lost, "core/merge/facts.go", "slices.Contains(tombstone.Via, m.Folder)", "len(tombstone.Via) > 0")
	seen("passing over a spare", judge.Lost, "core/merge/handoff.go", "m.Arrived < a.Ledger.Renewed {", "false {")
	seen("deleting mail that has come back", judge.Undeleted, "core/merge/facts.go", "		a.deleteReturned(ch)\n", "")
	seen("sparing it after a link", judge.Lost, "core/merge/returned.go", " || told.Parting != left.Parting", "")
	seen("one UIDL for one copy", judge.WrongMessage, "core/merge/facts.go", "		a.partUIDLs(m)\n", "")
	seen("a listed copy giving up its UIDL", judge.WrongMessage, "core/merge/publish.go", "e.UIDL != m.UIDL && len(m.Former) > 0", "false")
	seen("the peer's promoted UIDs", judge.Unmerged, "core/merge/hidden.go", "m == nil && a.Ledger.PromotedByPeer(f, uid)", "false")
	seen("no recall by a worker", judge.Unmerged, "core/merge/handoff.go", "h.recalls && !m.Gone", "!m.Gone")

	tested := func(rule, caughtBy, file, old, new string) {
		row := rareMutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{file, old, new}}
		rareMutations = append(rareMutations, row)
	}
	tested("an only copy's identity", "TestADeletedRetryTakesItsFirstAttempt", "core/merge/filing.go", "if only && ", "if only && false && ")
	tested("an unfiltered alias's copy", "TestAnUnfilteredAliasStillGetsItsCopyInINBOX", "core/merge/deliver.go", "m != nil && m.Filed != 0", "false")
	tested("ending a doubt", "TestARepeatOnASideThatNeverHeardOfTheFirstIsNewMail", "core/merge/repeats.go", "doubtful != nil && !doubtful.Gone", "false")
	tested("recalling a copy that is newer than a rebuild", "TestTheSameMoveOfMailFromBeforeARebuildIsOneMessage", "core/merge/handoff.go", " && (made != nil || !to.recent[m.ID])", "")
}
