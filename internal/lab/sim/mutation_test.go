package sim

import (
	"encoding/json"
	"flag"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/sim/judge"
)

// With -mutate the simulator shows that it notices when a rule is missing. It is off because each rule needs a build and thousands
// of seeds. Use it after changing a rule or a check. journal/simulator.md has the seeds that fail for each.
var mutate = flag.Bool("mutate", false, "build the rules with each safety rule taken out; see `make mutations`")

// edit replaces one piece of a source file, for one build. The server has no switches for this.
type edit struct{ file, old, new string }

// promoteLow is dsync's rule on our lanes: promote only what lies below the other side's UIDNEXT.
var promoteLow = []edit{
	{"core/merge/join.go", "f.HighWater = f.HighWater.Max(peer.HighWater)", "lowest := min(f.Next, peer.Next); f.HighWater = f.HighWater.Max(peer.HighWater)"},
	{"core/merge/join.go", "true, a.promote)", "true, func(f *ledger.Folder, own, peer mailbox.Delta) { a.promote(f, own, peer, lowest) })"},
	{"core/merge/join.go", "promote(f *ledger.Folder, own, peer mailbox.Delta)", "promote(f *ledger.Folder, own, peer mailbox.Delta, lowest mailbox.UID)"},
	{"core/merge/join.go", "a.withdraw(f, all, mailbox.BothAlone)", `all.Entries = slices.DeleteFunc(all.Entries, func(e mailbox.Entry) bool { return e.UID >= lowest })
		a.withdraw(f, all, mailbox.BothAlone)`},
}

// drift starts numbers that are issued alone 16 higher for each second since busy_test.go's cut.
var drift = []edit{{"core/merge/publish.go", "uid := a.inLane(f.Next)\n", `uid := a.inLane(f.Next)
	if a.Stance == Apart {
		uid = a.inLane(max(uid, f.Agreed.Next+mailbox.UID(16*max(0, a.Self.Now.UnixMilli()-1_800_000_003_000)/1000)))
	}
`}}

var expireApart = edit{"lab/sim/server.go", " || !s.caughtUp()", ""}

var mutations = []struct {
	rule     string
	caughtBy judge.Promise
	edits    []edit
}{
	{"serving alone on a bad network", Hindered, []edit{{"core/protocol/side.go", "return c == apart || c == copying", "return c == apart"}}},
	{"no lease on a copy-only link", Hindered, []edit{{"core/protocol/side.go", "s.unrivalled = !beat.ShowedAlone", "s.unrivalled, s.given = !beat.ShowedAlone, now+s.Lease"}}},
	{"sending on a copy-only link", Hindered, []edit{{"core/protocol/copyonly.go", "		a.send()\n", ""}}},
	{"pulling all bodies on a copy-only link", Hindered, []edit{{"core/protocol/stream.go", " || a.copies()", ""}}},
	{"showing hidden mail on a copy-only link", Hindered, []edit{{"core/merge/bodies.go", "a.Stance == Apart && a.Unrivalled", "false"}}},
	{"lanes", judge.WrongMessage, []edit{{"core/merge/publish.go", "if uid.OfHome() != a.Home {", "if false {"}}},
	{"waiting for the verdict's ack", judge.Renumbered, []edit{{"core/protocol/call.go", "p.role == Leading && a.Rules.Saw != 0 {", "false {"}}},
	{"passing over only a join that is over", Stuck, []edit{{"core/protocol/catchup.go", " && t.kept.settled", ""}}},
	{"no report lingering", Stuck, []edit{{"core/protocol/catchup.go", " && m.Report == nil", ""}}},
	{"only a whole backlog lingering", Stuck, []edit{{"core/protocol/catchup.go", "confirmsNothing && wholeBacklog &&", "confirmsNothing && (wholeBacklog || true) &&"}}},
	{"the next message ending the lingering", Stuck, []edit{{"lab/sim/step.go", "e.endLingering(f.acc)", ""}}},
	{"waiting for noticed facts", judge.Lost, []edit{{"core/protocol/call.go", "max(a.received, p.noticed)}", "a.received}"}}},
	{"notices", judge.Lost, []edit{{"core/protocol/call.go", "if !s.warned(c, now) || leased", "if leased"}}},
	{"a bid as a notice", judge.Lost, []edit{{"core/protocol/place.go", "max(t.noticed, theirs.Position)", "t.noticed"}}},
	{"waiting for the peer's queue", judge.Lost, []edit{{"core/protocol/call.go", "p.peerThrough && p.attempt", "p.attempt"}}},
	{"restamping after a lost disk", judge.WrongCache, []edit{{"core/merge/rebuild.go", "f.ModSeq = f.Restamped", "f.ModSeq, f.Restamped = f.Restamped, 0"}}},
	{"lease held", judge.Lost, []edit{
		{"core/protocol/call.go", " || leased && now >= s.held {", " {"},
		{"core/protocol/place.go", "now < s.held", "true"},
	}},
	{"waking calls for a new lease", Overslept, []edit{{"core/protocol/locks.go", "lapsed && s.held > held", "lapsed && s.held > held && false"}}},
	{"waking a call at the leader's deadline", Overslept, []edit{{"core/protocol/wait.go", "return min(a.deadline(c), p.now+p.patience)", "return never"}}},
	{"ceding only when current", judge.Lost, []edit{{"core/protocol/cede.go", "s.link.through && s.link.peerThrough && !s.alone", "true"}, {"core/protocol/cede.go", " && p.peerThrough", ""}}},
	{"lease given", judge.Lost, []edit{{"core/protocol/lease.go", "l.given = max(l.given, until)", ""}}},
	{"raising the mark", judge.WrongCache, []edit{{"core/protocol/place.go", "	if a.exported {\n", "if false {\n"}}},
	{"a live mark leading, or else holding the leader back", judge.Renumbered, []edit{
		{"core/protocol/place.go", "case b.Mark > other.Absorbed:", "case false:"},
		{"core/protocol/call.go", "case a.peerHasShown():", ""},
	}},
	{"no yielding under a live mark", judge.Renumbered, []edit{{"core/protocol/seat.go", " || t.mark > t.absorbed {", " {"}}},
	{"no view of our own on a link", judge.Lost, []edit{{"core/protocol/call.go", "p.alone && p.link == 0 &&", "p.alone && (p.link == 0 || p.now > c.began+a.side.Lease/2) &&"}}},
	{"no going ahead of a peer that has shown", judge.ThirdUID, []edit{{"core/protocol/call.go", "case a.peerHasShown():", ""}}},
	{"absorbing a mark", judge.Renumbered, []edit{{"core/merge/join.go", "f.Served > j.report.Absorbed, peer.Served > a.Ledger.Absorbed", "f.Served > 0, peer.Served > 0"}}},
	{"handing over", Disturbed, []edit{{"core/protocol/place.go", "t.role == Following && !t.takes", "false && !t.takes"}}},
	{"going ahead", Disturbed, []edit{{"core/protocol/seat.go", "t.verdict = s.owe(m.Round, now, m.live)", ""},
		{"core/protocol/place.go", "return min(since, never-s.patience()) + s.patience()", "return never"}}},
	{"overruling unshown numbers", Mismatch, []edit{{"core/merge/join.go", "a.plan(j, f, news, false, a.overrule)", ""}}},
	{"a manifest of awaited bodies", NotSafe, []edit{{"core/ledger/awaited.go", "if len(l.awaiting.manifest) > 0 &&", "if false &&"}}},
	{"a manifest for a rebuilt account", NotSafe, []edit{{"core/ledger/awaited.go", "l.kv.Await(w.CatchUp, 0, nil)", ""}}},
	{"awaiting only while the peer streams", Stuck, []edit{{"core/merge/awaited.go", " && a.Self.Streaming && ", " && "}}},
	{"a sweep ending only what it has checked", NotSafe, []edit{{"core/protocol/awaited.go", " && w.Last <= position", ""}}},
	{"logging a withdrawal", judge.Lost, []edit{{"core/merge/bodies.go", "a.log(ledger.Change{Message: id, To: m.Folder}, theirs)", ""}}},
	{"promoting both sides", judge.WrongCache, promoteLow},
	{"restamping", judge.LowModSeq, []edit{{"core/merge/join.go", "		e.ModSeq = f.ModSeq\n", ""}}},
	{"the jump", judge.Backwards, []edit{
		{"core/merge/importing.go", "uint64(f.Next)+distance", "uint64(f.Next)"},
		{"core/merge/jump.go", "mailbox.ModSeq(distance)", "0"},
	}},
	{"waiting for the peer before pruning", Mismatch, []edit{
		{"core/ledger/log.go", "m.buried = l.Seq", "l.kv.Remind(m.Seen, l.messageKey(m.ID))"},
		expireApart, // which would hide it
	}},
	{"a snapshot of one moment", Mismatch, []edit{{"core/protocol/snapshot.go", "a.sendExtracts(a.setting.Frozen)", "a.sendExtracts(a.Ledger)"}}},
	{"handing over before a snapshot", Records, []edit{{"core/protocol/snapshot.go", "a.Rules.Blank() ||", "true ||"}, {"core/protocol/snapshot.go", "a.sent >= a.backlog &&", ""}}},
	{"mail that comes during a snapshot", Mismatch, []edit{{"core/merge/snapshot.go", "unsent := a.unsent(crossed)", "unsent := map[mailbox.ID]bool{}"}}},
	{"a snapshot saying what it has heard", Records, []edit{{"core/merge/snapshot.go", "Heard: l.AllHeard(), ", ""}}},
	{"a snapshot's pins", Records, []edit{{"core/ledger/intake.go", "x.Pins.apply(m)", ""}}},
	{"the window surviving a snapshot", Records, []edit{{"core/ledger/intake.go", "Prior: prior}", "Prior: 0 * prior}"}}},
	{"pinned tombstones", judge.Undeleted, []edit{{"core/ledger/message.go", "m.Gone && !m.Pinned &&", "m.Gone &&"}}},
	{"pinned from after a rebuild", judge.Undeleted, []edit{{"core/merge/account.go", "a.wary() > 0", "false"}}},
	{"an end to that", Leftovers, []edit{{"core/merge/pinned.go", "a.Self.Latest+a.Self.RetryWindow", "a.Self.Age+1"}}},
	{"the witness's live mark", judge.Backwards, []edit{{"core/protocol/jump.go", "return d.Clear &&", "return"}}},
	{"an empty folder sparing the witness", judge.Renumbered, []edit{{"core/protocol/witness.go", "d.Awaits == 0 || len(w.Epochs) == 0", "true"}}},
	{"no new pair beside old witnesses", Unnoticed, []edit{{"core/protocol/disk.go", " && (d.Awaits != 0 || p.Awaits != 0)", " && false"}}},
	{"a late disk offering all", judge.Lost, []edit{{"core/merge/rebuild.go", "self.Late != 0 &&", "false &&"}}},
	{"a kept copy covering earlier disks", judge.Undeleted, []edit{{"core/protocol/gap.go", "!k.Partial && k.covers(d)", "false"}}},
	{"pinning all that crosses a gap", judge.Undeleted, []edit{{"core/merge/rebuild.go", "|| acrossGap", "|| acrossGap && fact.Delivered"}, {"core/merge/rebuild.go", "PinDeliveries(a.Self.Salvaged)", "PinDeliveries(false)"}}},
	{"a jump beyond the lost side's own", judge.WrongCache, []edit{{"core/protocol/jump.go", "d.Harmful += lost.Leaps", "_ = lost"}}},
	{"going beyond a declared jump that no witness recalls", judge.WrongCache, []edit{{"core/protocol/jump.go", "d.Extra += extra", "_ = extra"}}},
	{"a lease ending by the time since boot", judge.Lost, []edit{{"core/protocol/clocks.go", "max(c.Boot-then.Boot, c.Day-then.Day)", "c.Day - then.Day"}}},
	{"a lease ending by the time of day", judge.Lost, []edit{{"core/protocol/clocks.go", "max(c.Boot-then.Boot, c.Day-then.Day)", "c.Boot - then.Boot"}}},
	{"one jump for a declared loss", judge.Renumbered, []edit{{"core/protocol/disk.go", "d.Foreseen = d.Harmful", ""}}},
	{"passing on a replaced machine's mail", judge.Lost, []edit{{"core/merge/inherit.go", "a.recordMessage(m.Message, ch.Creates, ours)", "a.Ledger.Forget(m)"}}},
	{"telling a rebuilt side what has been heard", judge.Undeleted, []edit{{"core/merge/inherit.go", "a.log(ledger.Change{Heard: some}, ours)", "_ = some"}}},
	{"a long chain's deletions crossing last", judge.Lost, []edit{{"core/merge/order.go", "return m.NeverSent && line.Seq", "return false && line.Seq"}}},
	{"a revocation following a merge", judge.Unrevoked, []edit{{"core/merge/rights.go", "if f.LastRename() == 0 {", "if false {"}}},
	{"a late disk's move rescuing", judge.Unrescued, []edit{{"core/merge/inherit.go", "if !fact.Gone && m.Unheard != 0", "if false && m.Unheard != 0"}}},
	{"no rescue from a later deletion", judge.Undeleted, []edit{{"core/merge/inherit.go", " && m.Unheard != 0 && min(fact.LastMove(), renewed+1) >= m.Unheard", ""}}},
	{"an old disk replaying nothing of a move", Mismoved, []edit{{"core/merge/inherit.go", "return (ch.Vacates || ch.Moving) &&", "return false &&"}}},
	{"stamps above all that were heard of", judge.Unmerged, []edit{{"core/merge/facts.go", "max(a.Ledger.Clock, fact.Arrived, fact.Moved, fact.LastMove())", "max(a.Ledger.Clock, fact.Arrived)"}}},
	{"a merge giving way to a move", judge.Unmerged, []edit{{"core/merge/tree.go", "	a.recordMessage(fact, false, ours)", "	fact.Moves[a.Self.Side] = a.stamp(); a.recordMessage(fact, false, ours)"}}},
	{"rescuing moved mail", judge.Unrescued, []edit{{"core/merge/facts.go", "a.rescue(held, fact)", ""}}},
	{"a tombstone's folder", judge.Undeleted, []edit{{"core/merge/facts.go", " || m.Folder == tombstone.Folder", ""}}},
	{"a tombstone's stamps", judge.Undeleted, []edit{{"core/mailbox/fact.go", " Moves: m.Moves,", ""}}},
	{"a stamp for each side", judge.Unrescued, []edit{{"core/merge/facts.go", "tombstone.Moves[mover] >=", "tombstone.LastMove() >="}}},
	{"Deleted staying behind", judge.Marked, []edit{{"core/merge/facts.go", "return f.Name == mailbox.Deleted", "return false"}}},
	{"two new folders", judge.Unrenamed, []edit{{"core/merge/folders.go", "f.Created > a.Ledger.Stored", "false"}}},
	{"an end to the retry window", judge.Dropped, []edit{{"core/merge/deliver.go", " && m.Elapsed(a.Self.Age) < a.Self.RetryWindow", ""}}},
	{"knowing the retry of a repeat", judge.Doubled, []edit{{"core/merge/deliver.go", "m = a.Ledger.Repeat(delivery)", "m = nil"}}},
	{"the window surviving a rebuild", judge.Dropped, []edit{{"core/merge/facts.go", "a.Ledger.NoteDelivery(m, ch.Elapsed,", "a.Ledger.NoteDelivery(m, 0,"}}},
	{"the window surviving a move", judge.Dropped, []edit{{"core/merge/parcel.go", "a.Ledger.NoteDelivery(m, delivered.Elapsed,", "a.Ledger.NoteDelivery(m, 0,"}}},
	{"a repeat that meets a tombstone", judge.Lost, []edit{{"core/merge/facts.go", "creates && a.comesAgain(m, fact)", "false"}}},
	{"copies named by their folders", Misnamed, []edit{{"core/merge/filing.go", "return delivery.CopiedTo(folder)", "return delivery.CopiedTo(0)"}}},
	{"no drop for a twin's copy that was deleted", judge.Lost, []edit{{"core/merge/doubles.go", "if kept.Gone || kept.Moved != 0 ||", "if kept.Moved != 0 ||"},
		{"core/merge/doubles.go", "	for _, m := range a.members(f) {", "	for _, m := range a.Ledger.Recount() {"}}},
	{"no drop for a copy that was moved", judge.Lost, []edit{{"core/merge/doubles.go", " && m.LastMove() == 0", ""}}},
	{"no drop of the last copy", judge.Lost, []edit{{"core/merge/facts.go", "!creates && a.isLastCopy(", "false && a.isLastCopy("}}},
	{"a double leaving only its last flags", judge.Unmerged, []edit{{"core/merge/doubles.go", "		if merged, changed := mergeMessage(",
		"		for i := range flagged.Flags { flagged.Flags[i].On = true }\n		if merged, changed := mergeMessage("}}},
	{"keeping only the tombstones that a lost disk lacked", Leftovers, []edit{{"core/merge/account.go", "from == ours && a.resupplyDue()", "from == ours && a.hasLostADisk()"}}},
	{"one side sending a post", SentTwice, []edit{{"core/merge/filing.go", " || m.Arrived.Side() != a.Self.Side && !a.Self.PeerGone", ""}}},
	{"retelling the scripts", judge.Different, []edit{{"core/merge/rebuild.go", "a.recordNote(n, ours)", "_ = n"}}},
	{"the later script winning", judge.Different, []edit{{"core/merge/scripts.go", "a.Ledger.Note(fact.NoteKey).With(fact)", "fact, true"}}},
	{"a revocation beating a concurrent grant", judge.Unrevoked, []edit{{"core/mailbox/filter.go", "if n.Kind == Granted {", "if false {"}}},
	{"flags following a move to another account", judge.Unmerged, []edit{{"core/merge/forward.go", "if m.Went == nil {", "if true {"}}},
	{"no view alone during an import", judge.Backwards, []edit{{"core/protocol/call.go", " || a.Rules.NeedsPeer() && c.Need != ToLearn", ""}}},
	{"none after declare-gone either", judge.Backwards, []edit{{"core/merge/importing.go", " && a.Self.Fill != Resumed", " && a.Self.Fill != Resumed && !a.Self.PeerGone"}}},
	{"no view ahead during an import", judge.Backwards, []edit{{"core/protocol/call.go", "case a.Rules.NeedsPeer():", "case false:"}}},
	{"a handoff waiting for both disks", judge.Lost, []edit{{"core/merge/handoff.go", "m.Origin <= a.Ledger.Safe && !a.lacks(m)", "true"}}},
	{"a handoff outlasting the retry window", judge.Doubled, []edit{{"core/merge/handoff.go", "return a.Ledger.Message(h.takenAs", "return a.Delivered(h.takenAs"}}},
	{"pruning nothing that a handoff awaits", judge.Undeleted, []edit{{"lab/sim/server.go", "if s.awaits(acc) {", "if false {"}}},
	{"one handoff for the same move", judge.Doubled, []edit{{"core/merge/handoff.go", "made == nil && !to.Known[m.ID]", "false"}}},
	{"another for repeated mail", judge.Lost, []edit{{"core/merge/handoff.go", " && !to.Known[m.ID]", ""}}},
	{"a merge giving way to a rename", judge.Unrenamed, []edit{{"core/merge/tree.go", "			a.part(f)\n", ""}}},
	{"the mail going back with it", judge.Unmerged, []edit{{"core/merge/tree.go", "			a.shift(m, f, m.Poured[:i], a.justAbove(m.Moved))\n", ""}}},
	{"a conflict giving way to a rename", judge.Unrenamed, []edit{{"core/merge/tree.go", "a.justAbove(fact.Renamed)", "a.stamp()"}}},
	{"refusing a spare that has been used", judge.Lost, []edit{{"core/protocol/spare.go", "if served ||", "if served && false ||"}}},
	{"a spare's disowning its changes", judge.Lost, []edit{{"lab/sim/spares.go", "a.Rules.Disown(tree)", "_ = tree"}}},
	{"the witness", judge.Backwards, []edit{{"core/protocol/witness.go", "case d.has(w.Epochs.last()):", "case true:"}}},
	{"the peer's memory of a disk", Unnoticed, []edit{{"core/protocol/disk.go", "!d.accountsFor(peer.PeerPosition())", "false"}}},
	{"a second copy before the answer", StoredOnce, []edit{{"core/protocol/ready.go", "whole || awaited", "whole || awaited && false"}}},
	{"the outbox standing in for a late peer", StoredOnce, []edit{{"core/protocol/outbox.go", " || c.copyPutOff && !c.stored", ""}}},
	{"the outbox standing in for a command too", StoredOnce, []edit{{"core/protocol/call.go", "c.changed != 0 && a.uncopied > a.Ledger.Safe", "false"}}},
	{"a retry waiting for the first attempt's copy", StoredOnce, []edit{{"core/protocol/outbox.go", "c.retry || ", ""}}},
	{"telling the witness of a mark", judge.Backwards, []edit{{"core/protocol/ready.go", "a.Ledger.Mark != a.began.mark", "false"}}},
	{"no verdict in a proposal", Mismatch, []edit{{"core/protocol/ready.go", "if m.proposed {", "if m.proposed || a.proposer != nil && m.Verdict != nil {"}}},
	{"no holding in a proposal", Mismatch, []edit{{"core/protocol/ready.go", "if m.proposed {", "if a.settled && m.OnlyHolding() { m.Proposal = m.Ticket }; if m.proposed {"}}},
	{"only durable positions in a proposal's frame", judge.Renumbered, []edit{{"lab/sim/proposals.go", "e.send(s.stamped(f))", "f = s.stamped(f); f.seq++; e.send(f)"}}},
	{"our own sync before a proposal's answer", judge.Lost, []edit{{"lab/sim/request.go", "return r.syncs >= ticket", "return r.syncs >= ticket || c.Need == protocol.ToDeliver && r.stored()"}, {"core/protocol/call.go", " || s.awaitsEcho(c)", ""}}},
	{"returning proposals", Mismatch, []edit{{"core/protocol/place.go", "a.returnProposals()", ""}}},
	{"listing proposals until the join", judge.Different, []edit{{"core/protocol/proposals.go", "} else if a.settled {", "} else {"}}},
	{"a proposal waiting for its body", NoBody, []edit{{"core/protocol/proposals.go", "m.Proposal <= peerSynced", "true"}}},
	{"adopting a proposal that a retry relies on", StoredOnce, []edit{{"core/merge/deliver.go", "a.relyOn(m.ID)", ""}}},
	{"proposing only deliveries and flags", judge.Undeleted, []edit{{"core/merge/proposals.go", "(!line.Own || a.isProposable(line))", "true"}}},
	{"fsync before a message", Mismatch, []edit{{"core/protocol/ready.go", "m.Ticket = rd.Ticket", "m.Ticket = 0"}}},
	// These rules are the driver's, so here it is the simulator's own driver that is changed.
	{"no expiry while apart", judge.Undeleted, []edit{expireApart}},
	{"fsync before the ack", judge.Lost, []edit{{"lab/sim/request.go", "return r.syncs >= ticket }", "return ticket >= 0 }"}}},
}

// rareMutations are those that at most one seed in 10,000 catches. Each has a test in package protocol that does.
var rareMutations = []struct {
	rule, caughtBy string
	edits          []edit
}{
	{"waiting for a verdict's last part", "TestAFollowerShowsNoVerdictBeforeItsLastPart", []edit{{"core/protocol/call.go", " && !a.torn && ", " && "}}},
	{"leaving our own time out of a verdict's parts", "TestOnlyThePeersTimeCountsInAVerdictOfManyParts", []edit{{"core/protocol/seat.go", "case t.parts.last != 0 &&", "case false &&"}}},
	{"logging what a part leaves undone", "TestAVerdictThatIsCutLeavesAViewThatCanBeServed", []edit{{"core/merge/parts.go", "m != nil && !a.showsAsItIs(f, m) {", "m != nil && false {"}}},
	{"no long backlog lingering", "TestOnlyAShortBacklogThatNobodyWaitsForLingers", []edit{{"core/protocol/catchup.go", " && bytes <= longestLinger", ""}}},
	{"no confirmation lingering", "TestNoConfirmationLingers", []edit{{"core/protocol/catchup.go", "m.Taken <= 1", "true"}}},
	{"a seat ending an account's being alone", "TestAnAccountThatHasJoinedNeverBidsAsAloneAgainOnThatLink", []edit{{"core/protocol/seat.go", "s.seat(name).together = true", ""}}},
	{"a live mark leading", "TestASideWhoseMarkIsLiveLeads", []edit{{"core/protocol/place.go", "case b.Mark > other.Absorbed:", "case false:"}}},
	{"a side that is alone leading", "TestASideThatIsAloneLeadsThoughItHasShownNothing", []edit{{"core/protocol/place.go", "case b.Alone:", "case false:"}}},
	{"no second number before the join", "TestAWithdrawnMessageIsNumberedAgainOnlyByTheJoin", []edit{{"core/merge/bodies.go", "return m.Withdrawn || a.Stance", "return a.Stance"}}},
	{"no notice overtaken by a lease", "TestACommandThatCameWithNoLeaseHeedsTheNoticesAheadOfTheNext", []edit{{"core/protocol/call.go", "		if !p.leased {\n", "if false {\n"}}},
	{"holding deliveries while greeting", "TestASideThatReturnsAcknowledgesNothingUntilItsPeerHasNotice", []edit{{"core/protocol/side.go", "case !s.alone:", "case false:"}}},
	{"following a UID that only the peer withdrew", "TestAUIDThatOnlyThePeerWithdrewStillNamesItsMessage", []edit{{"core/merge/join.go", "if v.Why == mailbox.NoBody {", "if false {"}}},
	{"no COPY between two numbers", "TestACopyByTheOldUIDOfAMessageThatHasNoneIsRefused", []edit{{"core/merge/hidden.go", "m != nil && m.UIDIn(f.ID()) != 0", "m != nil"}}},
	{"withdrawing what a lost disk lacked", "TestAUIDWhoseBodyALostDiskLackedIsNotShownAgain", []edit{{"core/merge/rebuild.go", "	a.withdrawUnconfirmed()\n", ""}}},
	{"an old disk keeping bodies that have not crossed", "TestAnOldDiskForgetsNoMailWhoseBodyHasNotCrossed", []edit{{"core/protocol/account.go", " && a.peer.Whole && a.peer.Fresh >= a.backlog", " && a.Ledger.Stored >= a.backlog"}}},
	{"a snapshot covering only what it had heard", "TestMailThatCrossesDuringASnapshotIsStillDueForItsNumber", []edit{{"core/protocol/rounds.go", "stored = m.Closing.Peer", "stored += 0"}}},
	{"owing a snapshot until it is installed", "TestASideThatIsResumedInTheMiddleOfASnapshotStillGetsAllTheMail", []edit{{"core/protocol/snapshot.go", " && m.Bid.Renewed == l.Renewed", ""}}},
	{"pinned from before a rebuild", "TestALateRebuildStillPinsTheDeliveriesFromBeforeIt", []edit{{"core/ledger/pins.go", " || m.Delivered && m.pinnings < p.Deliveries", ""}}},
	{"pinned when both disks are old", "TestALateSalvageStillPinsTheDeliveriesFromBeforeIt", []edit{{"core/merge/rebuild.go", " || acrossGap", ""}}},
	{"withdrawing what was moved back", "TestAUIDThatALostDiskHadMovedAwayIsNotShownAgain", []edit{{"core/merge/jump.go", "	a.withdrawMoved(true)\n", ""}}},
	{"looking for bodies that have come", "TestASideThatIsAloneShowsAMessageWhoseBodyHasCome", []edit{{"core/merge/account.go", "a.lookForBodies()", ""}}},
	{"looking for an awaited body", "TestASideThatIsAloneNumbersNoMessageWhoseBodyItAwaited", []edit{{"core/merge/bodies.go", "a.LookFor(m.ID)", ""}}},
	{"looking for it before a withdrawal", "TestAUIDWhoseBodyALostDiskAwaitedIsNotShownAgain", []edit{{"core/merge/bodies.go", "a.LookFor(id)", ""}}},
	{"safe only at the watermark", "TestAUIDWhoseBodyALostDiskAwaitedIsNotShownAgain", []edit{{"core/protocol/stream.go", " && a.setting.PeerWhole:", ":"}}},
	{"a holding behind the watermark", "TestAHoldingThatComesAfterThePeerIsWholeAwaitsNothing", []edit{{"core/protocol/awaited.go", "if a.setting.PeerWhole {", "if false {"}}},
	{"awaiting nothing from an old disk", "TestBodiesThatWereAwaitedFromADiskThatIsNowOldArePulledAtOnce", []edit{{"core/protocol/account.go", "a.awaitNoStalePeer()", ""}}},
	{"adopting a proposal whose body its side has lost", "TestAUIDThatALostDiskWithdrewFromItsOwnProposalIsNotShownAgain", []edit{{"core/protocol/proposals.go", "a.Rules.AdoptMail(m.Bodiless)", ""}}},
	{"one salvage", "TestAFolderThatIsMadeDuringASalvageIsTheSameOnBothSides", []edit{{"core/protocol/account.go", " && a.peer.health != merge.Stale && ", " && "}}},
	{"logging a filing that loses", "TestARetryThatWasFiledElsewhereIsShownInOneFolder", []edit{{"core/merge/facts.go", "now.Moved == fact.Moved", "false"}}},
	{"no notice of what waits for our disk", "TestThePeerOwesNothingForAMessageThatItCannotTakeYet", []edit{{"core/protocol/call.go", "t.inOrder < c.own", "false"}}},
	{"an abandoned link's lease", "TestAnAbandonedLinksLeaseStandsUntilThePeerAnswers", []edit{{"core/protocol/network.go", "Redial: true})\n", "Redial: true})\n	s.given, s.silent = now, now\n"}}},
	{"a link's kind goes by the first wishes", "TestSidesAgreeOnALinksKindThoughAWishChangesInTheGreeting", []edit{{"core/protocol/side.go", "s.link.ours, s.link.theirs.first", "s.link.ours, s.link.theirs.last"}}},
	{"no copy-only link in a rebuild", "TestARebuildOrAnOlderPeerKeepsItsFullLink", []edit{{"core/protocol/copyonly.go", "min(ours, theirs) != NeedsFull && ", ""}}},
	{"remembering the peer's wish", "TestASideRemembersThatItsPeerFoundTheNetworkBad", []edit{{"core/protocol/side.go", "s.keepPeersWish(now)", ""}}},
	{"awaiting nothing on a copy-only link", "TestBodiesThatACatchUpLeftAwaitedArePulledOnACopyOnlyLink", []edit{{"core/protocol/copyonly.go", "a.Rules.ListAwaited()", ""}}},
	{"a second stall", "TestANetworkIsBadIfItBreaksAgainSoon", []edit{{"core/protocol/network.go", "loses || stalls ||", "loses || stalls && n.bad ||"}}},
	{"no trial of a full line", "TestLossesThatStopInAHushEndNoLink", []edit{{"core/protocol/trial.go", "t.begin(now)", ""}}},
	{"one sample's weight", "TestWhatEndsNoLink", []edit{{"core/protocol/network.go", "s.Sent, mostStep))", "s.Sent, badScore))"}}},
	{"ending a link that is stuck", "TestAStuckConnectionCostsNoMoreThanACut", []edit{{"core/protocol/network.go", "min(n.stalled, n.moving) >= stuckTime", "false"}}},
	{"a full queue explains loss", "TestWhatEndsNoLink", []edit{{"core/protocol/network.go", "if s.Queued {", "if false {"}}},
	{"a whole lease after a reset in a catch-up", "TestALinkThatIsResetInACatchUpLeavesNobodyAlone", []edit{{"core/protocol/side.go", "s.contact == linked && s.mature {", "false {"}}},
	{"knowing a snapshot by its witness's runs", "TestASnapshotGivesWayWhateverItsPairHasBeenThrough", []edit{{"core/protocol/spare.go", "case d.peerStemsFrom(host), ", "case "}}},
	{"refusing a snapshot in turn", "TestTheOperatorCanOverruleAnySnapshot", []edit{{"core/protocol/spare.go", " || d.disputes(other)", ""}}},
	{"an old disk's word on machines", "TestAnOldBackupCannotCallItsSoundPeerReplaced", []edit{{"core/protocol/machine.go", "other.knowsMoreOf(d)", "false"}}},
}

// overlay writes the edited files, and returns the flag that makes the go command use them.
func overlay(t *testing.T, edits []edit) string {
	dir, replace := t.TempDir(), map[string]string{}
	for _, e := range edits {
		path, _ := filepath.Abs(filepath.Join("..", "..", e.file))
		edited := filepath.Join(dir, strings.ReplaceAll(e.file, "/", "-"))
		from := path
		if replace[path] != "" {
			from = edited
		}
		source, err := os.ReadFile(from)
		if err != nil || strings.Count(string(source), e.old) != 1 {
			t.Fatalf("%s must have %q exactly once (%v); bring this edit up to date", e.file, e.old, err)
		}
		if err := os.WriteFile(edited, []byte(strings.Replace(string(source), e.old, e.new, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		replace[path] = edited
	}
	text, _ := json.Marshal(map[string]any{"Replace": replace})
	path := filepath.Join(dir, "overlay.json")
	if err := os.WriteFile(path, text, 0o600); err != nil {
		t.Fatal(err)
	}
	return "-overlay=" + path
}

// TestMutations shows that the checks can fail. Without -mutate it only checks that the edits still apply.
func TestMutations(t *testing.T) {
	failure := regexp.MustCompile(`(?m)^seed \d+: ([^:]+):`)
	for _, m := range mutations {
		t.Run(m.rule, func(t *testing.T) {
			edited := overlay(t, m.edits)
			if !*mutate {
				return
			}
			out, _ := exec.CommandContext(t.Context(), "go", "run", edited, "twinbox.dev/twinbox/cmd/twinlab",
				"sim", "--seeds=10000", "--failures=10000").CombinedOutput()
			caught := map[judge.Promise]int{}
			for _, match := range failure.FindAllSubmatch(out, -1) {
				caught[judge.Promise(match[1])]++
			}
			for _, promise := range slices.Sorted(maps.Keys(caught)) {
				t.Logf("%4d of 10000 seeds: %s", caught[promise], promise)
			}
			if caught[m.caughtBy] == 0 {
				t.Errorf("no seed found that %s:\n%.500s", m.caughtBy, out)
			}
		})
	}
}

func TestRareMutations(t *testing.T) {
	for _, m := range rareMutations {
		t.Run(m.rule, func(t *testing.T) {
			if edited := overlay(t, m.edits); *mutate {
				out, _ := exec.CommandContext(t.Context(), "go", "test", edited, "-run=^"+m.caughtBy+"$", "twinbox.dev/twinbox/internal/core/protocol").CombinedOutput()
				if t.Logf("%s", out); !strings.Contains(string(out), "--- FAIL: "+m.caughtBy) {
					t.Errorf("%s didn't fail", m.caughtBy)
				}
			}
		})
	}
}

// TestOtherRules prints the busy folder's figures under the rules that we did not take.
func TestOtherRules(t *testing.T) {
	for name, edits := range map[string][]edit{"promote-low": promoteLow, "drift": drift} {
		t.Run(name, func(t *testing.T) {
			if edited := overlay(t, edits); *mutate {
				out, _ := exec.CommandContext(t.Context(), "go", "test", edited, "-v", "-run=BusyFigures", ".", "-mutate").CombinedOutput()
				figures := regexp.MustCompile(`twinbox, .*`).FindAllString(string(out), -1)
				if t.Log("\n" + strings.Join(figures, "\n")); len(figures) == 0 {
					t.Errorf("%s", out)
				}
			}
		})
	}
}
