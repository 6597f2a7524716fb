package sim

import "twinbox.dev/twinbox/internal/lab/sim/judge"

const (
	refugeFile = "core/mailbox/refuge.go"
	rescueFile = "core/merge/rescue.go"
	alikeTest  = "TestTheSameStepsEndAlikeHoweverTheyCross"
)

// The rules for repeats, and for moves that cross other moves or deletions.
func init() {
	seen := func(rule string, caughtBy judge.Promise, file, old, new string) {
		row := mutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{file, old, new}}
		mutations = append(mutations, row)
	}
	seen("the pair's time", judge.Lost, "core/merge/repeats.go", "(byAges || byPairsTime)", "(byAges || byPairsTime && false)")
	seen("quarantine for a doubtful repeat", judge.Lost, "core/merge/repeats.go", "		a.keepDoubtfulRepeat(own.Message, told.Message)\n", "")
	seen("a deletion after the same move", judge.Undeleted, refugeFile, "s.Since >= parted", "s.Since == parted && len(m.Via) == 0")
	seen("a deletion after another move", judge.Lost, refugeFile, "s.Folder == move.To && ", "")
	seen("passing over a spare", judge.Lost, "core/merge/handoff.go", "m.Arrived < a.Ledger.Renewed {", "false {")
	seen("deleting mail that has come back", judge.Undeleted, "core/merge/facts.go", "		rescuer{a}.deleteReturned(ch)\n", "")
	seen("sparing it after a link", judge.Lost, "core/merge/returned.go", " && deleted.Parting == left.Parting", "")
	seen("one UIDL for one copy", judge.WrongMessage, "core/merge/facts.go", "		a.partUIDLs(m)\n", "")
	seen("a listed copy giving up its UIDL", judge.WrongMessage, "core/merge/publish.go", "e.UIDL != m.UIDL && len(m.Former) > 0", "false")
	seen("the peer's promoted UIDs", judge.Unmerged, "core/merge/hidden.go", "m == nil && a.Ledger.PromotedByPeer(f, uid)", "false")
	seen("no recall by a worker", judge.Unmerged, "core/merge/handoff.go", "h.recalls && !m.Gone", "!m.Gone")
	seen("awaiting a crossed record's body", Records, "core/ledger/bintraffic.go", "t.Put(b) != 0", "t.Put(b) != 0 && false")
	seen("reading the peer's bin for a record that is refused", Records, "core/ledger/bintraffic.go", "		return false\n", "		return true\n")

	tested := func(rule, caughtBy, file, old, new string) {
		row := rareMutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{file, old, new}}
		rareMutations = append(rareMutations, row)
	}
	tested("a stop that the sides had left together", alikeTest, refugeFile, " && s.Since >= parted", " && parted >= 0")
	tested("a trip that the peer has only stored", alikeTest, "core/ledger/trip.go", "if l.tripIsOver(m, lasts) {\n\t\treturn nil", "if m.trip.Line > 0 || l.tripIsOver(m, lasts) {\n\t\treturn nil")
	tested("a move that another has won over", alikeTest, refugeFile, "[...]Side{last, last.Peer()}", "[...]Side{last}")
	tested("taking a rescued copy back", alikeTest, rescueFile, "a.buryAs(made, mailbox.Doubled)", "")
	tested("a line that has crossed as its tombstone", alikeTest, "core/merge/lodge.go", "rescuer{a}.rehear(fact)", "_ = fact")
	tested("looking ahead in a stream", "TestAStreamShowsNoMailThatItGoesOnToTakeBack", "core/merge/facts.go", " || ch.superseded", "")
	tested("a RENAME that a DELETE has missed", "TestADeleteSparesAFolderThatTheOtherSideHasRenamed", refugeFile, "r.Of != 0 &&", "false &&")
	tested("the kept copy's identity", "TestADeletedRetryTakesItsFirstAttempt", "core/merge/copies.go", "folder == c.plain && !c.reserved", "folder == mailbox.InboxID")
	tested("one name for a folder that is made again", "TestARetryIsOneMessageInATwinThatWasRenamedThereAndBack", "core/merge/copies.go", "case a.Self.Peer16:", "case false:")
	tested("giving way to a moved copy", "TestEachFolderThatAnAttemptChoseHasItsCopy", "core/merge/copies.go", "double.Origin > a.Ledger.Covered", "false")
	tested("an unfiltered alias's copy", "TestAnOnlyCopyOfAnEarlierReleaseCountsForItsFolderAlone", "core/merge/copies.go", "cmp.Or(own.Filed, c.plain)", "c.plain")
	tested("an open account following the pair's base", "TestScenarios", "core/ledger/defaults.go", " && isStillBlank(l.kv)", " && false")
	tested("a new disk taking an account's base", "TestANewDiskRaisesNoUIDValidityThatHasOutlastedAGap", "core/ledger/defaults.go", "peers != 0 &&", "false &&")
	tested("ending a doubt", "TestARepeatOnASideThatNeverHeardOfTheFirstIsNewMail", "core/merge/repeats.go", "doubtful != nil && !doubtful.Gone", "false")
	tested("recalling a copy that is newer than a rebuild", "TestTheSameMoveOfMailFromBeforeARebuildIsOneMessage", "core/merge/handoff.go", " && (made != nil || !to.recent[m.ID])", "")
}
