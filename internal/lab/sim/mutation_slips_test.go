package sim

import "twinbox.dev/twinbox/internal/lab/sim/judge"

// The rules of slips. See journal/slips.md.
func init() {
	seen := func(rule string, caughtBy judge.Promise, file, old, new string) {
		row := mutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{file, old, new}}
		mutations = append(mutations, row)
	}
	const sender, box, lines = "core/protocol/slips.go", "core/protocol/slipbox.go", "core/merge/slips.go"
	seen("a receipt before a slip's answer", Unreceipted, sender, "case s.kept && s.echoed:", "case s.echoed:")
	seen("an echo before a slip's answer", Unechoed, sender, "case s.kept && s.echoed:", "case s.kept:")
	seen("a slip being a notice", judge.Lost, box, "\tt.noticed = max(t.noticed, h.Lines.Through())\n}", "}")
	seen("filing the slips of a link that has ended", Unfiled, box, "h.Lines.File(&a.Rules)", "")
	seen("filing the slips that a start finds", Unfiled, box, "release: release, synced: true}", "release: release}")
	seen("keeping a slip until its lines have come", Unreceipted, box, "h.Lines.MergedBy(&a.Rules) && !a.Ledger.Lacks(h.Lines.Mail().ID)", "true")
	seen("logging a filed slip as ours", Mismatch, lines, "adopt(a, ch.Message.ID, true, ch.Position)", "")
	seen("no slip ahead of a script, a name or a right", SlippedPast, sender, "a.Ledger.LastSteering() > a.Ledger.Stored && !peerShowsNothing", "false && !peerShowsNothing")

	rare := func(rule, caughtBy, file, old, new string) {
		row := rareMutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{file, old, new}}
		rareMutations = append(rareMutations, row)
	}
	rare("passing over a slip whose line has been heard", "TestAFiledSlipRevivesNothingWhereItsLineHasBeen", lines, "return ch.Slipped != nil &&", "return false &&")
	rare("an old disk's slips expiring", "TestAnOldDiskFilesNoSlipFromBeforeTheRetryWindow", box, "expired := !a.setting.Trusted &&", "expired := false &&")
	rare("a slip's notice outlasting the sitting", "TestASlipsNoticeOutlastsTheSitting", "core/protocol/seat.go", "s.Slips.renewNotices(t)", "")
	rare("no slip for a post", "TestAFilingWithAPostOrANewFolderGetsNoSlip", lines, "!m.Delivered || m.Folder == 0 || m.Post != nil || ", "")
}
