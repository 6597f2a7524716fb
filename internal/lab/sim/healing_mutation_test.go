package sim

import (
	"strings"
	"testing"
)

const (
	healingPair    = "core/healing/pair.go"
	healingPlan    = "core/healing/plan.go"
	healingTask    = "core/healing/order.go"
	healingStandIn = "core/healing/standin.go"
	healingSpare   = "core/healing/spare.go"
	healingPlace   = "core/healing/place.go"
)

// healingMutations are for package healsim. Each is caught by what that must then print: a promise that a storm breaks, or a story's name.
var healingMutations = []struct {
	rule, caughtBy string
	edits          []edit
}{
	{"a comparison with each write", "TestASlowHealerDoesNotForkThePair", []edit{{"lab/healsim/directory.go", "h.revisions[p.name] == p.revision", "true"}}},
	{"no healing after a restore", "TestAFormerMachineDoesNotPassForTheSurvivorAfterARestore", []edit{{healingPair, "case c.Entry.Doubted && c.Entry.Settled():", "case c.Entry.Doubted:"}}},
	{"no report from before a restore", "TestAFormerMachineDoesNotPassForTheSurvivorAfterARestore", []edit{{healingPair, "!h.Outdated", "true"}}},
	{"reading the last stand-in", "TestAStandInIsKeptUntilBothSidesHaveLeftIt", []edit{{healingStandIn, "settled := c.hasFollowed() && ", "settled := "}}},
	{"remembering an unread stand-in", "TestAStandInThatFellSilentWithASideIsKeptUntilItIsRead", []edit{{healingPair, "next.Unread || !c.hasRetired(s)", "false"}}},
	{"following a record that was written back", "names other hosts", []edit{{healingPair, "	c.reconcile(&next)\n", ""}}},
	{"a page where it can't be followed", "nobody was paged", []edit{{healingPair, "c.sides[s].absent = p.Hosts[seat.Host].Pulse != Away", ""}}},
	{"the directory's silence", "TestASideIsGivenUpOnlyIfBothTheDirectoryAndItsPeerMissIt", []edit{{healingPair, "c.sides[s].absent && (heard == Unheard", "(heard == Unheard"}}},
	{"the peer's silence", "had not been silent", []edit{{healingPair, "(heard == Unheard || heard == Apart && c.isAsked(s))", "true"}}},
	{"the whole grace", "had not been silent", []edit{{healingPair, "heard == Apart && c.isAsked(s)", "heard == Apart"}}},
	{"holding a site back", "TestThreeSilentHostsOfASiteAreHeldBackAndTwoAreNot", []edit{{healingPlan, "t.troubled > mostSilent || ", ""}}},
	{"holding a small site back", "TestASilentSiteIsPagedOnceAndNotReplaced", []edit{{healingPlan, " || t.troubled > 0 && t.troubled+t.stopped == t.hosts && t.hosts > 1", ""}}},
	{"holding it back while it returns", "TestASilentSiteIsPagedOnceAndNotReplaced", []edit{{healingPlan, " || l.Back)", ")"}}},
	{"not counting hosts that were replaced", "TestHostsThatDieOneAfterAnotherAreAllReplaced", []edit{{healingPlan, "l.Pulse != Alive && emptied", "false && emptied"}}},
	{"waiting for a stopped host", "TestAStoppedHostIsWaitedFor", []edit{{healingPlan, "h.Pulse == Silent && !h.isExcused(p.now)", "h.Pulse == Silent"}}},
	{"one stop in a pair", "TestAStoppedHostIsWaitedFor", []edit{{"core/healing/asking.go", "case other.host.IsStopping(c.p.now):", "case false:"}}},
	{"no stop of a side beside its stand-in's", "TestASideAndItsStandInAreNotStoppedTogether", []edit{{"core/healing/asking.go", "case own.up && c.p.Hosts", "case false && c.p.Hosts"}}},
	{"no stop of a stand-in beside a side's", "TestASideAndItsStandInAreNotStoppedTogether", []edit{{"core/healing/asking.go", "case c.Order.StandIn == host &&", "case false &&"}}},
	{"copying first", "before its seed was ready", []edit{{healingPair, "seed.State == Seeded && ", ""}}},
	{"a sound survivor", "TestASurvivorThatDiesInTheRebuildIsPagedFor", []edit{{healingPair, " && c.sides[s].copy.Sound }", " }"}, {"core/seating/entry.go", " || !e.Reports[other].Sound", ""}}},
	{"no third seating in a day", "TestAThirdSeatingInADayIsPagedFor", []edit{{healingPair, "case c.isRelapsing(s):", "case false:"}}},
	{"declaring only for missing mail", "for no reason", []edit{{healingPair, "return other.Lacks || ", "return true || "}}},
	{"declaring for missing mail", "TestASideIsDeclaredGoneOnlyOnceItsStreamHasStopped", []edit{{healingPair, "return other.Lacks || ", "return "}}},
	{"declaring no side that writes", "TestASideIsDeclaredGoneOnlyOnceItsStreamHasStopped", []edit{{healingPair, "case other.PeerWrites:", "case false:"}}},
	{"declaring one side only", "each side has declared the other gone", []edit{{healingPair, "c.Entry.Gone != 0, ", "c.Entry.Has(s, c.Entry.Gone), "}, {healingPair, ", own.copy.PeerGone:", ":"}}},
	{"declaring a successor's predecessor", "TestAFormerMachineIsDeclaredIfItsSuccessorDiesBeforeItLinks", []edit{{"core/seating/member.go", " && e.IsFormer(m.LastPeer)", " && false"}}},
	{"a declaration outlasting a restore", "TestARestoreForgetsNoDeclaration", []edit{{healingPair, "seating.ToBegin, c.confirmed()", "seating.ToBegin, c.Entry.Record"}}},
	{"safety ending a declaration", "TestASideThatCameBackCanBeDeclaredAgain", []edit{{healingPair, "case c.isSafe() && c.Entry.Gone != 0:", "case false:"}}},
	{"wiping on a receipt", "a last copy was wiped", []edit{{healingTask, "c.MayWipe && r.IsFormer", "r.IsFormer"}}},
	{"wiping a seed only when told", "a seed was wiped", []edit{{healingTask, "c.State != None && dropped", "c.State != None"}}},
	{"a discard's term", "TestADeadSideIsReplacedAndKeptUntilItIsDiscarded", []edit{{healingTask, "p.Discard == Discard{host, p.Entry.Term}", "p.Discard.Host == host"}}},
	{"only kept seats", "has unseated its peer", []edit{{"core/seating/member.go", "case e.Hosted && (", "case false && ("}}},
	{"retiring in a move", "TestADrainRetiresEverySideAndMovesTheStandIns", []edit{{healingPair, "			next.Seed.Retire = c.Entry.Seats[s].Machine\n", "c.seat(s, next)\nreturn Moving\n"}}},
	{"replacing a side that lacks its volume", "TestASideThatHasLostItsVolumeRetires", []edit{{healingPair, "case c.isDown(s), c.isBroken(s):", "case c.isDown(s):"}}},
	{"no stop beside an ill side", "TestIllHosts", []edit{{healingSpare, `case other.ailsBeyond(own) != "":`, "case false:"}}},
	{"no stop of a side that is ahead", "TestIllHosts", []edit{{healingSpare, "case own.Ahead:", "case false:"}}},
	{"a page for an ill side", "TestIllHosts", []edit{{healingSpare, "own.up && own.copy.Chronic &&", "false && own.up &&"}}},
	{"a page whatever the leases say", "TestIllHosts", []edit{{healingPair, "if c.isOverdue() {", "if false {"}}},
	{"the peer's word of a retirement", "TestASuccessorIsSeatedOnlyOnceThePeerHasHeardOfTheRetirement", []edit{{healingPair, "return !isAboutToTell &&", "return (true || isAboutToTell) &&"}}},
	{"keeping a seed whose source is lost", "TestASeedThatOutlivesItsSourceIsKeptUntilThatHasAReceipt", []edit{{healingPair, "c.withoutOrphans(next.Drop)", "next.Drop[:]"}}},
	{"two seeds a host", "TestAHostTakesTwoSeedsAtOnceAndNoPairEndsInOneSite", []edit{{healingPlace, " || l.incoming >= mostSeeds ||", " ||"}}},
	{"another site", "TestAHostTakesTwoSeedsAtOnceAndNoPairEndsInOneSite", []edit{{healingPlace, "case l.Report.Site == source.Report.Site:", "case false:"}}},
	{"keeping a host for a larger seed", "TestTheLargestSeedGetsAHostToItself", []edit{{healingPair, `c.p.place(c, s, "", false) //`, "//"}}},
	{"spreading a host's peers", "TestTwentySidesOfTenTerabytesAreHealedWithinFiveHours", []edit{{healingPlace, "cmp.Compare(a.peers[x.Name], a.peers[y.Name]), ", ""}}},
}

func TestTheHealersMutations(t *testing.T) {
	for _, m := range healingMutations {
		t.Run(m.rule, func(t *testing.T) {
			edited := overlay(t, m.edits)
			if !*mutate {
				return
			}
			t.Parallel()
			run, want := "-run=^TestStorms$", m.caughtBy
			if strings.HasPrefix(m.caughtBy, "Test") {
				run, want = "-run=^"+m.caughtBy+"$", "--- FAIL: "+m.caughtBy
			}
			if out := testEdited(t, edited, "../healsim", run, "-seeds=1000"); !strings.Contains(out, want) {
				t.Errorf("it has survived:\n%.2000s", out)
			}
		})
	}
}
