# The tests of the first design, and what replaced them

The second design made about fifteen tests of whole servers fail (`internal/node`), and left more with names that meant nothing. Someone who
had not written it replaced them. Each keeps its faults and its workload, and asserts what clients see. "0.6 s" is the longest answer on the healthy side.

| old test | now | stricter, or changed | no longer asserted |
| --- | --- | --- | --- |
| `TestACommandHasOnePatienceWithASlowPeer` | `TestASlowPeerDoesNotDelayAWholeCommand` | 0.6 s, not 3 s; one link; no new UID. |  |
| `TestACommandHasOnePatienceOnAFlappingLink` | `TestAFlappingLinkDelaysAWholeCommandOnce` | No new UID. |  |
| `TestABacklogIsNoExcuseOnAFlappingLink` | `TestALinkThatFailsDuringACatchUpDelaysNoCommandForLong` | 25 commands, 100 ms apart, since one is now answered before the fault begins. No new UID. |  |
| `TestAnEntryIsShownOnlyOnceThePeerHoldsIt` | `TestAnEntryIsShownOnlyOnceThePeerHasHeardOfIt` | Only the name: a notice will now do. |  |
| `TestATransactionHasOnePatience` | `TestATransactionWaitsForThePeerOnceForAllRecipients` | 0.6 s and one link with a slow peer. It reads the status once the server is idle, with no time passing: a confirmation now counts before its account's step has run. |  |
| `TestOneImpatientClientEndsOneLink` | `TestClientsThatWaitedThroughACutEndNoLink` | No link ends; no refusal; 3 s; no new UID. | That a client ends a link. |
| `TestASlowDiskRenumbersMailOnce` | `TestASlowDiskDelaysNoClientOfThePeerAndRenumbersNothing`, `TestAPartitionFromASlowDiskRenumbersMailOnce` | With no partition: 0.6 s, one link, no new UID, nothing stale. With one: one link after it. The slow side refuses nobody. |  |
| `TestSlowBodiesMakeASlowDisk` | `TestASlowDiskDelaysNoClientOfThePeerAndRenumbersNothing` | As above. |  |
| `TestMailCrossesALooseLink` | `TestMailCrossesToASlowDiskAndStatusSaysThatItIsBehind` | One link; mail is listed on the other side at once. | That status says "apart" and blames the disk. It says "linked" and "behind". |
| `TestABacklogIsNoExcuseForASlowDisk` | `TestASlowDiskWithALargeBacklogDelaysNoClientOfThePeer` | 0.6 s; nothing stale; one link; no new UID. |  |
| `TestADiskThatIsRatherSlowGetsAnotherTry` | `TestARatherSlowDiskCatchesUpOnOneLink` | Caught up in 10 s, not 70; one link; no new UID. | That the link is loose for a while. |
| `TestASlowSideThatIsRestartedRenumbersMailOnceMore` | `TestASlowSideThatIsRestartedAfterAPartitionRenumbersMailOnce` | One new UID, not two. |  |
| `TestLiveMailIsNoExcuseForASlowPeer` | `TestMailThatPilesUpAtASlowDiskDelaysNoClientOfThePeer` | 0.6 s, for deliveries too, but 3 s around the reset; no other link ends; no new UID. |  |
| `TestBeingAheadIsNoExcuseForASlowPeer` | `TestASlowDiskThatTakesTheMailDelaysNoReaderOnThePeer` | 0.6 s once the link is a second old, and 3 s before; no new UID. |  |
| `TestLiveMailBesideASlowDisksBacklogIsNoExcuse` | `TestABacklogThatTricklesOffASlowDiskDelaysNoListing` | As above. |  |
| `TestAPeerThatCannotWriteStaysAway` | `TestAPeerThatCannotWriteDelaysNoClient` | No new UID. |  |
| `TestASideThatWasDownServesNothingStaleWhileABacklogCrosses` | `TestASideThatWasDownShowsAllMailWhileABacklogCrosses` | The returned side lists all mail in 0.6 s, and reads it; one link. | That the returned side refuses. |
| `TestBothBacklogsOfAnOpenedAccountCrossAtOnce` | `TestAnAccountWithABacklogOnEachSideIsReadAtOnce` | Both sides list all mail in 0.6 s; one link; no new UID. | That an early client is refused. |
| `TestChangesFollowTheBackfillAndHoldUpNoDelivery` | `TestSlowBodiesHoldUpNoChangesAndNoDelivery` | All changes cross before a quarter of the bodies, not most before three quarters; 0.6 s, not 2 s. | That the backlog in status shrinks with the changes: it now counts bodies. |
| `TestNoAccountJoinsBeforeThePeersBodiesHaveGone` | `TestAPairIsCurrentAtOnceAndCaughtUpOnlyWhenBodiesHaveCrossed` | Current in 0.6 s; 8 s of mail crosses in 10 s, and can then be read with the link cut. | That a join waits for bodies. |
| `TestASideCollectsAfterItsPeerHasDiedInMidBackfill` | `TestASideServesAndThenCollectsWhatCrossedBeforeItsPeerDied` | What had crossed can be read, and its space comes back when it is deleted. | That it is collected unasked: it now has its facts, and may be the only copy. |
| `TestALargeBacklogEndsNoLinkAndHoldsUpNoDelivery` | the same | 0.6 s, not 2 s; the early client reads everything; no new UID. | That it is refused. |
| `TestManyOpenedBacklogsEndNoLinkAndHoldUpNoDelivery`, `TestALinkThatIsFullOfUrgentBodiesIsKept` | the same | No refusal; nothing stale; no new UID. In the first, 0.6 s, not 2 s. |  |
| `TestABackfillThatIsCutSendsNothingTwiceAndNothingDeleted` | the same | Its client deletes without fetching bodies, as most have not crossed. |  |
| `TestACutBetweenTwoPartsLosesAndRenumbersNothing` | the same | Three cuts in each of eight stories, not one in four. | That a verdict is partial after both sides changed the folder; it is whole, in parts. That the side with no bodies shows that mail. A cut before any verdict is new, and may cost one UID if both sides then have served. |
| `TestABacklogOnANarrowLinkHoldsUpNoOtherAccount`, `TestALittleBacklogOnANarrowLinkCostsLittleWaitAndHidesNothing`, `TestALargeLiveMessagePassesOpenedBacklogs` | the same | 0.6 s, not 1 s, whatever b holds; b's clients read their backlogs, and are not refused. |  |
| `TestABadDiskHoldsUpNoClientOfThePeer`, `TestHungBodiesUnderABusyAccount`, `TestAFullDiskRecoversByItself` | the same | No new UID. In the first two, 0.6 s until a sync has taken a lease. |  |
| `TestALargeRebuildLeavesTheLinkToOthers`, `TestALargeMessageCrossesASlowLink` | the same | 0.6 s. In the second, polls on both sides, one link and no new UID. |  |
| `TestMailThatHasNotArrivedIsNotLostUntilThePeerSaysSo` | the same | The UID is withdrawn, never refused, and the message returns under a new one. | That FETCH says BYE while the peer is away. |

One limit was tried and given up: 0.6 s from the moment that the link returns after a partition. With a slow peer, reads took up to 1.16 s in the link's
first second, because a side that is alone gives a join that second. The old limit of 3 s stands for it.

## What they found
- **DONE took 177 ms, against 160.** A waiting call no longer watched its context, so IDLE gave up its look only at the next glance.
- **A processor spun after a goodbye**, until the connections closed: the loop that pulls bodies waited on a channel that was closed already.
- **Durable facts waited behind their account's later writes.** With syncs of 0.9 s on a busy peer, a side that had just returned took 1.78 s to list. A bid is
  now followed by the backlog in parts, each of which waits only for its own commit. That holds while the later writes are only new messages: a line travels with its message as that is now.
- **Each call of a command waited for a join anew**, which made 0.73 s of two calls. The wait now belongs to the command.
- **A conditional STORE was refused, and carried out.** The slow leader had decided it when the lead changed hands, and the second try met the first one's change. Results now outlive their term.
- **FETCH of a damaged body ended the connection**, as the damage showed only in mid-literal. The first 128 KiB are now read before the response begins. Damage beyond that still ends one connection.
- **`twinbox export` left out withdrawn and lost mail, and exited with 0.** It now says how much, and fails.
- **The 50 MiB body took 51 to 55 s, against a limit of 54.5**, and 53 to 54.4 s under the first design. The backlog got 10 to 29% of the link, not its sixteenth, because no urgent
  frame is in line while the next part is being read. With that counted, it took 47.3 to 47.5 s in 18 runs.
- **Bodies ended a narrow link that came up late in a silence**, in 24 runs of 50 at 200 KiB/s. Such a link has a quarter of a second in which to hear an answer, and the first bodies
  held that up. Giving it longer would break the limit of 3 s, so bodies now wait until it has outlived its first half second.

Each new test was seen to fail with its rule taken out: twenty such edits, and the findings above.

**Left.** If the follower has shown or removed anything in a folder while apart, the join numbers the leader's whole backlog of that folder in one step. Only that account's deliveries wait for it.
