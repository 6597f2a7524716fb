package sim

import "twinbox.dev/twinbox/internal/lab/sim/judge"

// The rules that keep a jump small. See journal/small-jumps.md.
func init() {
	const limit, leap, limits, raise, registrar = "core/merge/limit.go", "core/merge/leap.go", "core/protocol/limits.go", "core/protocol/raise.go", "core/protocol/registrar.go"
	seen := func(rule string, caughtBy judge.Promise, file, old, new string) {
		row := mutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{file, old, new}}
		mutations = append(mutations, row)
	}
	seen("a new UIDVALIDITY at the limit", judge.Backwards, raise, "return merge.StartsAgain", "return merge.Unseen")
	seen("a leader's wait at the limit", judge.Backwards, raise, "case c.Need != ToLook || !c.Marked():", "case c.Need != ToLook || !c.Alone():")
	seen("no new UIDVALIDITY on a link", judge.NewValidity, raise, "case a.place.link != 0, c.way == solo, mayBeRaised", "case a.place.link == 0 && mayBeRaised")
	seen("counting only stored limits", judge.Backwards, limit, "stored := f.Reach.Stored.Max(", "stored := f.Bounds.Max(")
	seen("a follower's own raise not counting as stored", judge.Backwards, "core/merge/verdict.go", "stored.folders[i].bounds = mailbox.Bounds{}", "_ = i")
	seen("a limit for a view that has been sent", judge.Backwards, limit, "f.Reach = ledger.Reach{Known: f.Next}", "")
	seen("no limit for a view that is unsent", judge.NewValidity, limit, "return f.Reach.Unsent || ", "return ")
	seen("a declaration going to the limit", judge.LowNumber, leap, "max(from.Plus(l.early), f.Bounds.Limit)", "from")
	seen("a declaration going by the highest limit held", judge.LowNumber, leap, "max(from.Plus(l.early), f.Bounds.Limit)", "from.Plus(l.early)")
	seen("the upper half", judge.Backwards, limits, "2 * sound.Limits.Relies", "sound.Limits.Relies")
	seen("the peer's storing a raise", judge.Backwards, raise, "if a.Hold(r) {", "if true {")
	seen("a raise on a copy-only link", judge.NewValidity, raise, "toPeer := a.copies() || ", "toPeer := ")
	seen("a raise at the registrar", judge.NewValidity, raise, "a.toRegister = raises", "")
	seen("reading the registrar", judge.Backwards, registrar, "reply.Raises = slices.Clone(r.Raises)", "")
	seen("the fence", judge.LowNumber, registrar, "r.Fence = p.Runs.last()", "")
	seen("a wide rebuild without the registrar", judge.Backwards, limits, "small = ruling == Granted", "small = ruling != Refuted")
	seen("a wide declaration without the registrar", judge.LowNumber, limits, `l.Registrar != "" && ruling != Granted`, "ruling == Refuted")
	seen("noticing an emptied registrar", judge.Backwards, registrar, "case r.Term == 0 || r.Term < p.Oldest:", "case false:")
	seen("the registrar's term", judge.Backwards, registrar, "case r.Term > p.Newest, r.Fence", "case r.Fence")
	seen("a wide jump when nobody vouches", judge.Backwards, limits, "small = sound.PeerGone || lost.witnessedFor(&sound.Disk)", "small = true")
	seen("wide jumps beside 1.2.0", judge.Backwards, limits, "if !ours.Protocol15 || !theirs.Protocol15 {", "if !ours.Protocol15 {")

	tested := func(rule, caughtBy, file, old, new string) {
		row := rareMutations[0]
		row.rule, row.caughtBy, row.edits = rule, caughtBy, []edit{{file, old, new}}
		rareMutations = append(rareMutations, row)
	}
	tested("a busy folder's allowance", "TestABusyFolderGoesOnThroughSixHoursApartAndALoss", "core/merge/publish.go", "a.noteUse(f, len(fresh))", "")
	tested("skips taking half the allowance at most", "TestHowMuchMailAQuietFolderTakesApart", leap, "from := max(a.known(f), f.Reach.Upper)", "from := f.Next")
	tested("a later start skipping further", "TestAStartSkipsOnlyWithoutThePeer", leap, "more*min(a.Self.Skip, maxExtra)/maxExtra", "more")
	tested("a raise ahead of the backlog", "TestARaiseOvertakesABacklog", raise, "a.raising.Raises = raises", "")
	tested("refusing the second declaration", "TestTheSecondSideToDeclareIsRefused", "core/protocol/jump.go", "if d.Limits.refuted(now) {", "if false {")
	tested("a late renewal dropping nothing", "TestARenewalThatComesLateDropsNoRaise", registrar, "if r.Latest < p.Newest {", "if true {")
	tested("a wide jump while the registrar changes", "TestAChangeOfRegistrarCountsOnceTheSidesHaveCaughtUp", limits, "if !same || l.Registrar != was {", "if false {")
	tested("a superseded survivor counting as old", "TestASurvivorThatTheRegistrarKnowsToBeOldTakesNewUIDValidities", "core/protocol/jump.go", "h.superseded(peer) || ", "")
	tested("relying on limits only once caught up", "TestAQuietFoldersGap", limits, "if l.Relies == 0 || we.old || !peerKept {", "if peerKept && false {")
	tested("the witness's word on limits", "TestAQuietFoldersGap", limits, "sound.Limits.Relies != 0 && kept &&", "sound.Limits.Relies != 0 && (kept || true) &&")
	tested("counting from a verdict that is on its way", "TestADeclarationClearsAVerdictThatIsOnItsWay", leap, "r.Known, r.Offered, a.outside", "r.Known, a.outside")
	tested("a move carrying the allowance", "TestAFolderTakesItsAllowanceToAnotherPair", "core/merge/parcel.go", "f.Turnover = packed.Turnover", "")
	tested("no raise for an import's new view", "TestAnImportedViewThatThePeerLacksIsNotRaised", limit, "if shared && ", "if (shared || true) && ")
	tested("no UIDVALIDITY without its view", "TestAUIDValidityFromTheLimitIsNotTakenWithoutItsView", "core/merge/tree.go", " && !a.mayLackEra(f, highest.Validity)", "")
	tested("a renamed folder's import", "TestAJumpClearsTheImportOfAFolderThatWasRenamed", limit, "a.passFormerImport(&start)", "")
	tested("the witness keeping a declaration's withdrawals", "TestAUIDThatALostDeclarerWithdrewStaysGone", "core/merge/publish.go", "a.witnessDeclared(f, v.UID)", "")
	tested("new UIDVALIDITYs after an override", "TestAResumedDiskThatMayBeOldTakesNewUIDValidities", limits, "d.Limits.Afresh = now", "")
}
