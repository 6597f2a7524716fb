package sim

import "twinbox.dev/twinbox/internal/lab/sim/judge"

const (
	lodgeFile  = "core/merge/lodge.go"
	lodgedFile = "core/protocol/lodged.go"
)

// The stand-in's rules. journal/stand-in-rules.md has the numbers that they go by.
func init() {
	mutations = append(mutations, []struct {
		rule     string
		caughtBy judge.Promise
		edits    []edit
	}{
		{"stand-in 4: a body with its line", judge.Lost, []edit{{lodgeFile, "bodies = append(bodies, ch.Message.Content)", ""}}},
		{"stand-in 4: the bodies that a call has brought", judge.Lost, []edit{{"lab/sim/standin.go", "r.write(k, r.acc, r.brought)", "r.write(k, r.acc, nil)"}}},
		{"stand-in 5: lodging what the peer has not stored", judge.Lost, []edit{{lodgedFile, "!c.stored || c.retry || ", "c.retry || "}}},
		{"stand-in 5: lodging what was only shown", Unwitnessed, []edit{{lodgedFile, " || c.ShowsAhead() }", " }"}}},
		{"stand-in 8: reading only a lost disk's stream", judge.ThirdUID, []edit{{lodgedFile, "return d.PeerGone || head.Birth", "return !linked || head.Birth"},
			{lodgedFile, "alive, mayHaveRunTwice := !d.PeerGone &&", "alive, mayHaveRunTwice := linked &&"}}},
		{"stand-in 8: reading a replaced disk's stream", Stuck, []edit{{lodgedFile, " || head.Birth < d.PeerBirth", ""}}},
		{"stand-in 8: reading after an unnoticed rollback", Stuck, []edit{{lodgedFile, " || linked && disowned", " || false && disowned"}}},
		{"stand-in 9: bodies whose lines were heard", judge.Lost, []edit{{"lab/sim/standin_read.go", "			s.storeBodies(e)\n			before", "			if !a.Ledger.HasHeard(l.Last()) { s.storeBodies(e) }\n			before"}}},
		{"stand-in 9: a lodged move rescuing", judge.Unrescued, []edit{{rescueFile, "counts := a.lodged || ", "counts := !a.lodged && "}}},
		{"stand-in 9: our move that a lodged one overruled", judge.Unrescued, []edit{{refugeFile, "[...]Side{last, last.Peer()}", "[...]Side{last}"}}},
		{"stand-in 9: where an overruled move had gone", judge.Unmerged, []edit{{rescueFile, "= move.To, move.At, move.After", "= mailbox.InboxID, move.At, move.After"}}},
		{"stand-in 10: no reading past a hole", judge.Lost, []edit{{lodgeFile, "!a.Ledger.HasHeard(l.After)", "false"}}},
		{"stand-in 10: a run that has run twice", judge.Lost, []edit{{lodgedFile, "l.Changes = a.Rules.KeepUnproven(l.Changes)", ""}}},
		{"stand-in 11: doubting a copy's stream", judge.Lost, []edit{{lodgedFile, " || d.takesForCopy(head)", ""}}},
		{"stand-in 11: doubting a stopped server's copy", judge.Lost, []edit{{lodgedFile, " || d.peerWentOnWithout(head.Epochs)", ""}}},
		{"stand-in 11: a drill's witness clearing nothing", judge.Lost, []edit{{lodgedFile, " || d.wasOvertaken(head)", ""}}},
		{"stand-in 11: admitting a doubtful stream's mail", judge.Lost, []edit{{lodgeFile, "a.Adopt(offeredIn(changes))", ""}}},
		{"stand-in 12: withdrawing a moved UID at once", judge.Renumbered, []edit{{"core/merge/rebuild.go", "a.lodged && a.Self.PeerGone &&", "false &&"}}},
		{"stand-in 13: dropping only at Safe", judge.Lost, []edit{{lodgedFile, "l.Safe >= own && l.PeerMisses().Messages == 0", "l.Stored >= own"}}},
		{"stand-in 16: the witness", Unwitnessed, []edit{{lodgedFile, "d.Hear(head.Testimony())", ""}}},
		{"stand-in 16: ignoring a clone", Slandered, []edit{{lodgedFile, "if !head.has(ours) {", "if false {"}, {lodgedFile, "if ours.Epoch == d.Gaps.MetIn {", "if false {"}}},
	}...)
	rareMutations = append(rareMutations, []struct {
		rule, caughtBy string
		edits          []edit
	}{
		{"stand-in 11: an end that a restored disk was taken with", "TestTheStreamOfAOnceRestoredDiskIsRead", []edit{{"core/protocol/relapse.go", "if !d.Protocol15 ||", "if true ||"}}},
		{"stand-in 16: what was said before a resume", "TestALostDisksStreamDoesNotMakeAResumedOneOld", []edit{{"core/protocol/testimony.go", "t.Highest < d.Base", "false"}}},
		{"stand-in 12: giving up a moved UID after the rebuild", "TestAUIDThatALostDiskShowedGoneIsGivenUpAfterTheRebuild", []edit{{lodgeFile, "a.giveUpNumber(m)", ""}}},
		{"stand-in 9: a drop that the lost disk had stored", "TestALodgedDeletionSparesADoubleUnlessItsDiskHadTheDrop", []edit{{lodgeFile, "a.forgetAnsweredDrops(ch.Message.ID, l.Heard)", ""}}},
		{"stand-in 9: a double that the lost disk's user kept", "TestALodgedDeletionSparesADoubleUnlessItsDiskHadTheDrop", []edit{{lodgeFile, "a.rescueLastCopies(fact, m)", ""}}},
	}...)
}
