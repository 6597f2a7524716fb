# A hostile review of the protocol and storage

*Written for the first design, whose waits and twelve limits are gone from [the second](../second-design.md).*

## The problem
The simulator drives the pure packages, and `twinlab chaos` kills processes. Neither loses the page cache, hangs one half of a disk, or
starves the link, and neither is written by someone who is trying to break the code between them. So that code was read line by line, and each
suspicion was written as a test of two whole servers, in `internal/node`.

The tests run on a fake clock (`testing/synctest`), with disks and a network in memory. So they use the default lease, check the 3 s
bound exactly on any machine, and fail if a goroutine is left over. On two cores they take 8 s, and 16 s more for a part of them with `-race`.
The race detector of Go 1.26 crashes when two threads fire one fake clock's timers (golang/go#78156), so it gets one thread there.

## Power loss
    go test ./test/stories/... -run EverySync              # about 300 outages: one kind at each sync, in turn
    go test ./test/stories/... -run EverySync -thorough    # about 1,500: every kind at each

Six plots: first start, live traffic, apart and catching up, an empty disk, an old disk, and collection. Just before the nth sync, that side, the
other or both lose power, with none or a random half of what was unsynced. **This found no bug.** It does fail with each of these taken out:

| taken out | what it reports |
| --- | --- |
| the wait for the fsync before a delivery's acknowledgement | mail is lost |
| the same before a reply to IMAP | a deletion or flag is undone |
| the same before a message to the peer | mail is lost; numbers go down |
| a segment's sync, or its folder's | a body can't be read |
| the index's sync before a segment is removed | a body survived only on the peer |

The last passed at first: Pebble's `MemFS` undoes every removal that wasn't synced, and the peer mended what was missing. The test now allows neither.

## Bugs found
None lost mail by itself. Each test failed before its fix, except that the last row was found by reading.

| what happened | test | fix |
| --- | --- | --- |
| One failed `open` on the sender left a message without its body on the peer, until the next link or the weekly scrub. | `TestABodyThatCouldNotBeSentFollows` | 16f2018 |
| With its witness missing, a side served its waiting clients alone just as the peer arrived: stale mail, then renumbering. | `TestAMissingWitnessShowsNothingStale` | 2d70642 |
| While the peer's disk was full, home promoted the same mail at every attempt to link (3 times in 15 s). | `TestAFullDiskRecoversByItself` | 5419962 |
| Deletions made on the peer were stuck behind new mail, so they never made room on a full disk. | the same | 46f2385 |
| Collection was paused for good after `resume`, and on the sound side if the peer died in a rebuild. An old disk that was full could never be rebuilt. | `TestResume`, `TestASoundSideCollects…`, `TestAnOldDiskThatIsFull…` | 55af856 |
| With only the peer's bodies hung, deliveries piled up into a "large round", and a reader waited 30 s. | `TestHungBodiesUnderABusyAccount` | 8381856 |
| A verdict that took 2.4 s to cross held up all accounts. Their clients ended the link, every 4.6 s, for ever. | `TestALargeRebuildLeavesTheLinkToOthers` | d53d387 |
| A rebuild started 2,048 accounts at once whatever their size, and live rounds queued behind them until the link broke. | `TestARebuildOfManyAccounts…` (`-thorough`) | 6514057 |
| A message under 4 MiB that took over 2.5 s to cross never did while a client polled. | `TestALargeMessageCrossesASlowLink` | 8d0a4cc |
| One account's long step held up the clients of all others, as a link began or ended. | `TestALongStepHoldsUpNoOtherAccount` | fd32d5c, 2588378 |
| Mail that came during SIGTERM reset the link before the lease was handed back: a 2 s wait on the peer. | `TestTheLeaseIsHandedBackWhileMailArrives` | 983846b |
| A write error other than a full disk made 2,275 links, with no back-off. | `TestAPeerThatCannotWriteStaysAway` | 983846b |
| `Verify` could use a store that was being closed. | `TestVerifyFindsAndMendsDamage` | 4032eca |

## Huge operations
On the real clock, with disks in memory and 131,072 messages in a folder: STORE took 6.6-6.8 s, EXPUNGE 6.8-7.1 s, a rebuild 5.7-6.8 s, and a COPY
of half of them 2.3-2.6 s. The link held, and no client of another account waited over 0.2 s. That account's own clients do wait for the whole operation.
The slow-link tests are scaled down (5 MiB at 640 KiB/s, 4,096 messages at 80 KiB/s); no 200 MB message was tried.

## Known, and not fixed
- **The bound is for each call to the backend, and an IMAP command makes several.** A peer that hangs costs one wait. One that is slow but never slow enough
  to be dropped costs one for each call: on a busy folder, three calls took 2.3 s with 300 ms syncs on the peer, 5.6 s with 600 ms, and 7 s with 1.1 s. A bound for
  the whole command would end the link, and renumber mail, for a peer that works. We have since chosen that: see [leases.md](../leases.md#one-patience-for-a-whole-command).
- **Mail that takes over 2.5 s to cross ends the link once**, if a client reads that account meanwhile.
- **A full disk sees only the peer's first window of changes**: 1,024 changes or 64 MiB for each account, and about 2,000 accounts. Deletions beyond it
  wait for room. Deleting on the full side always works. Until there is room the sides are apart most of the time.

## Suspected, and not proved
- A verdict that needs over 30 s to cross and be stored (about a million messages on a slow link) may be cut off at every link by that account's own clients.
- The list of bodies to ask for again is in memory, and holds 10,000. After a restart only a reader or the scrub finds them, and until then status doesn't count them as on one disk.
- A disk that hangs only on reads, or only on bodies over 2 MiB, is not reported to the peer. During a large round that costs its clients 30 s.
- Pruning steps an account without asking for a sync. If that is its first step after `resume`, its new UIDVALIDITY can be shown up to a second before it is durable.
- A delivery to `user+Folder` may wait for a slow peer twice: to learn of the folder, and for the second copy.
- A full disk is tested here through `DiskBudget`, not by `ENOSPC` from Pebble's own writes. That came [later](../full-disk.md).

## A second review: catching up, moves and imports
Someone who wrote none of it read the inbox, the sweep, the ferry, the index's cache, moves, imports, the directory's copy and the admin port.
Each test failed before its fix.

| what happened | test | fix |
| --- | --- | --- |
| **Two owners.** A server whose copy was ahead of a restored etcd had the freeze's revision, but not the freeze, and the account moved while it went on owning it. | `TestAMoveWaitsForAServerThatDoesNotFollow…` | 4a607dc |
| **Lost mail.** An import from a source that had been emptied deleted every imported folder that nobody had changed. | `TestAnImportFromAnEmptiedSource…` | b6f53f3 |
| **Copies that differ for good.** A step could survive a crash without the peer's position. An old disk without its witness then passed for current, and lacked a folder (seed 101116 of 400,000). | `TestAStepSurvivesOnlyWith…` | 3091324 |
| A mended body was served before its index entry was durable, so `kill -9` went back to the damaged copy. | `TestADamagedBodyIsFetchedFromThePeer` | 2bb7c13 |
| If a link ended in its first second, the bodies that had been swept were collected, and all crossed again (2.6 MB for 1.6). | `TestASweepThatIsCut…` | cdc6402 |
| If the peer died in mid-sweep, collection was paused until the disk was full. | `TestASideCollectsAfterItsPeerHasDied…` | cdc6402 |
| An audit or rebuild of a huge account counted as quick, and would hold up the accounts in its batch. | none: found by reading | 41eaf10 |
| The promises didn't say that a delivery behind a crossing backlog is acknowledged from one disk. | | L1 |

Nothing was found in the cache, `merge.Bury`, the gate on large backlogs or the witness. The simulator had never closed that gate; since 0c913e8 it does.
Every call that carries mail is behind the token. `/debug/pprof/` was not, so whoever might reach the port could start a profile; it is now.
The import's check is a rule of thumb: another source with as much mail still replaces the first, and one that has lost only some folders deletes those.

### Tests that their own authors had changed
| change | was the old one wrong? | as strict? |
| --- | --- | --- |
| Urgent bodies overtake a backlog: one read held, not 16 | Yes: neighbours now share a read. | **No**: 15 bulk workers were idle. Now all are stuck, and all reads held (cc8bc2e). |
| A new UIDVALIDITY for a folder that only a backup knew (c3ac53c) | Yes, by L6. | **Not quite**: it also excused a folder that the peer had shown. No longer (f7989d0). |
| An EXPUNGE that starts before its message; the date of a withdrawn UID (f1a3614) | Yes. | Yes. |
| An APPEND that a BYE ends (f1a3614) | Yes. | **Not quite**: it also excused a NO. No longer (f7989d0). |
| A damaged body, with SIGTERM for `kill -9` | **No**: the server was. | **No**. It kills again (2bb7c13). |
| Dovecot's users take turns (84d3c8e) | Yes: Dovecot has races, so it was no perfect pair. | Twinbox's own tests take no turns. As a control it is weaker: it no longer shows the checker quiet on two users at once. |
| Old disks after a move, with both accounts moved | Yes: an account left behind has two old disks, which L1 and L6 excuse. | Yes: the account that moved is checked in full. |
| The simulator's judge: a UIDVALIDITY or a message lost with its disks (2f4d8ee, 13c28dd, cdcd6b0) | Yes, by L1 and L6. | Yes. |
| The same: a conditional STORE, and a move out and back (2f4d8ee, 011fe24) | **No**: both hid bugs. | Both had been taken back already (97b0466, b8dfcab). |
| The same: suffixed names, and a second lost disk (ad5b61a) | Rarely: without them, 1 of 400,000 seeds raised a false alarm, over a suffixed name. | The promises didn't state them. L6 now does. |
| The same: mail and changes, after a disk is lost while the other is being rebuilt | Yes. | The promises didn't state it. L1 now does. |

### The whole suite
On a machine that was busy with other work, `CI=true make test` passed in all of four runs on 32 cores (108-147 s) and three on two (512-582 s).
The longest package on two cores is `test/moves`, at about 230 s of Go's 600. Every fake clock now gets one thread under `-race` (`lab/fakeclock`).
After these fixes the simulator passed seeds 1 to 400,000.

## A third review: large backlogs, and clients that wait for each answer
Someone who wrote none of it read the protocol and the IMAP session again, and drove `twinbox up` from outside. Each test failed before its fix.

| what happened | test | fix |
| --- | --- | --- |
| **A 250 from one disk.** While the peer's backlog crosses, its confirmations queue behind its bodies. So 256 KiB of live mail passed for a backlog of our own, and was lost with the disk. | `TestADeliveryIsOnBothDisksWhile…` | 05ffa9c |
| **Stale mail and renumbering after a plain restart.** In the same way, 256 live changes or one large message let the side that had been down serve alone: 303 messages of 333. | `TestASideThatWasDownServesNothingStale…` | 05ffa9c |
| **A deletion was lost.** The answer to UID STORE on a promoted UID announced its expunge, so the UID EXPUNGE after it deleted nothing. After UID COPY the mail stayed in both folders. | `TestACopyAndDeletionInThreeCommands…` | a9d6b6b |
| **A message twice in one answer.** FETCH and SEARCH by sequence number found a promoted message under both its numbers. | `TestCommandsInFlightSurviveAPromotion` | 18c0a7d |
| **Doubled and resurrected mail.** A MOVE within a folder was a copy and a deletion. While apart, two made two messages, and one outlived the peer's deletion. | `facts-moves.txt` | 0fe3e09 |

The first two need a link on which 16 MiB take over a second. For the last we first made such a MOVE do nothing, and the simulator rightly said that it had
missed its message. It now takes a new UID and keeps its identity. The simulator knew a move only by a change of folder, so that one line was changed; the judge was not.

Two such MOVEs at once on a linked pair still doubled it. A first cure, for the verdict to renumber a message that had moved, failed 10 seeds of 49,000.
Now the fact names the number that was given up (`Message.Left`), so a second move or a repeated verdict changes nothing, and apart is no special case.

These were left, and are now stated:
- **A linked side can show a stale folder.** After a cut in which both sides took 20 MiB for one account, each showed 22 of its 42 messages while those crossed,
  and they were renumbered. `visible` had no such limit, and the benchmark's one repeated open may have been this. The other choice is to refuse that account on both sides (L10).
- Mail for a `+Folder` that a side doesn't have is deferred on an old disk, and behind a large backlog.
- A folder takes 512 keywords in its life, and after a break the two sides may list different unused ones.

`\Recent` stays unset, and SELECT, STATUS and SEARCH agree on that. Nothing was found in 7bfe1f6 or 5b4edd7. Two dozen sessions that mirrored their folders through
60,000 random commands and cuts, with nested folders, saw no wrong sequence number or stale flag.

## A fourth review: the faster catch-up
Someone who wrote none of it read the changes to the protocol and the storage since 81b18d4. Each test failed before its fix.

| what happened | test | fix |
| --- | --- | --- |
| **A linked side showed 469 of 1,000 messages.** A reader who came before the join was let in after its first part. The author found it too. | `TestAReaderSeesAllOfABacklog…` | b455508 |
| **A full side never recovered** if the deletions were made on its peer, behind 500 accounts with new mail, or 1,024 changes of their own account. Both windows are older than these changes, but the first had shrunk from 2,048 to 384. | `TestDeletionsReachAFullDiskPastNewMail` | A hello says that its side is full, and deletions then go first. |
| **After an upgrade with a backlog the sweep couldn't read its list,** which ends the link. Four records had changed and `store.Format` had not, nor had `peer.Version` since 74bee96. | `TestUnsentBodiesOfFormat1AreRead` | 17c7713 |
| A delivery waited out the lease, and was then on one disk, when most of its account's backlog had followed the sweep and the rest was held back. | `TestChangesFollowTheSweep…` | b3dbb56 |
| Catching up went on giving way to a flush that had since found the disk full. | `TestGiveWay…` | dfc45ec |
| Two hints that overlap caused a panic. We know of no way to get such hints. | `TestARunLeavesOutOnly…` | 5a0d8ed |

The simulator had missed the first, as its judge didn't hold a linked read to what the peer had acknowledged alone. Now it does, and a mutation shows that.
The one exception is a delivery that was acknowledged from one disk after that link was opened. Without it 129 seeds of 20,000 fail, and `visible` now names L1.

These were left. By our reading, a long step can still keep the next link away if the old link was itself waiting for that account. Only `internal/node`, and not the
simulator, tests deletions that go first. Each link shows a full peer only the first 1,024 deletions beyond an account's window.

| change to a test or a checker | as strict? |
| --- | --- |
| The judge's two excuses for deleted mail are gone, and a disk is unearthed (74bee96) | Stricter. |
| Tombstones may be left over after a lost disk (74bee96) | Looser, as L3 now is, and a mutation shows that the excuse ends. It also excused tombstones that aren't lasting: no longer. |
| The mutation of pruning expects another failure, and has a second edit (74bee96) | Yes. The second edit alone brings deleted mail back, so that would prove nothing. Only the first makes digests differ. |
| A move is known by `Moves` (0fe3e09) | Stricter: every change of folder is still one. |
| Verdicts in parts on a third of the seeds (b3af633) | Yes, but never the third that moves an account. They overlap now. |
| The early acknowledgement starts from a quiet disk (8717f9a); a long step, and then another link (942dbb9) | Stricter: each asserts one thing more. |
| A disk that is kept full; a sync that finds no room; latency on the tests' wire | Only additions. The latency is zero unless a test sets it. |
| `segment` sleeps on its fake clock; `ferry` holds as many reads as there are readers | Yes: the same three syncs are counted, and every bulk reader is still stuck. |

What was added to L6, L10 and `available` are choices, not hidden bugs. After an override nobody knows what clients saw, so the UIDVALIDITY must change. Behind a large
backlog the alternatives are to refuse the account on both sides, and to file a `+Folder`'s mail in INBOX for good.

The first `TestChangesFollowTheSweep…` failed 4 runs of 40 even with the fix. Its last bodies could be in flight among slow mail, on a link where one window takes
most of a lease. Now the peer has that body already: it passes 80 of 80, and fails without the fix. On so slow a link a delivery can still wait out the lease (L1).

## A last look at the checks
By the author of none of these. The fourth was run with and without its fix; the others were read.

| change | as strict? |
| --- | --- |
| The judge holds a linked read to all that was acknowledged (0103827) | Stricter: it only adds a case. Its exception takes the server's word that a delivery was on one disk, so it wouldn't notice too many of those. |
| Only lasting tombstones are excused; a cut between parts (3938bf2) | Stricter. The test's sizes are the same, and it asserts more. |
| Which seeds have verdicts in parts (a06f133) | Yes: still a third, and now with and without moves. |
| The workload of `TestChangesFollowTheSweep…` (f9925eb) | For its bug, yes: it failed 5 of 5 without b3dbb56, and passed 10 of 10 with it. But the case that made it fail was taken out, not cured: that wait is within L1, and has no test now. |
| The order of starts in a test of imports (8f0e074) | Yes. No assertion changed, and `TestImport` has the equal UIDVALIDITYs. |
| A test waits for `/healthz`, not a port (297963a); a forwarded delivery (8b7f977) | Yes: the first asserts what it did, and the second is an addition. |

## A fifth review: shorter waits, less CPU and a fuller link
Someone who wrote none of it read the changes to the protocol and the storage since 960a287. None lost, doubled or misnumbered mail. Each test failed before its fix.

| what happened | test | fix |
| --- | --- | --- |
| **A healthy side refused its clients, with no backlog at all.** Live mail that waited for the peer's slow disk passed for a flood, which excuses the peer. | `TestLiveMailIsNoExcuseForASlowPeer` | 0d2b064 |
| **The same, or a wait of 4.7 s, behind 384 KiB.** A peer that was ahead had the excuse of a large backlog, however little was left. | `TestBeingAheadIsNoExcuseForASlowPeer` | 3908925 |
| On a full link, large mailboxes that were opened together all ended together: each one's first bodies waited behind all later ones. | `TestRequestsOfOneLengthLeave…` | f1c064b |

The first two would have widened L10 without a word of it changing. Each new excuse needs a test with a slow peer *and* live mail; the old tests had one or the other.

Nothing was found in the filter of bodies, the order of frames on the new connection, the throttle, the flush of a calm log, moves of busy accounts, or entries
that are shown without a round. The simulator doesn't model that last short cut, so only `internal/node` and the fault tests check it.

| change to a test or a checker | as strict? |
| --- | --- |
| One loop for `bustle` and `bystanders` (d6ce31c) | The same: pauses, order and waiting are unchanged. |
| The judge no longer excuses mail that was acknowledged behind a backlog (4919bd2) | Stricter, as L1 now is, and a mutation shows it. |
| The window's tests share one model of a line (a736fb1) | Yes: the same rates, round trips and limits. Pings now queue in the test of two tracks too. |
| A side that was only away must show all of the outage's mail (67eb514) | Stricter. It skips a cut's lower bound only when there was no cut. Without `--flood` and `--outage` a seed draws the same faults. |
| No break renumbers what a linked pair had shown (e35ef43) | Stricter: it only takes an explanation away. |

No limit in promises.md was widened.

## A sixth review: the loose link, and the last known failures
Someone who wrote none of it read every change since e1fa69b, and ran stories on both that commit and the new one. None of the changes lost, doubled or misnumbered mail.
The stories only printed figures, most on the real clock and once for each shape and home, so they were not kept.

| what happened | now |
| --- | --- |
| **A rebuild never ended** on a loose link, beside a slow and busy peer. | b580357 |
| One reset made a working link loose for as long as there was load (syncs of 220 ms). One hang did for 4 s. An idle slow disk passed for well. | b580357 |
| **A message had 12 UIDs** once the slow side had been restarted, and 14 if only the bodies were slow. | c09b137, with tests |
| A catch-up at 1 MiB/s and 250 ms took 19.6 s, not 7.8. | faf6e19, `TestANarrowLongLinkIsFilled` |
| **A live message of 2 MB waited a whole lease** behind smaller backlogs that clients had opened, and its reader then ended the link (f89d824). | 0441bc6, with a test |
| The simulator never put off a join for a returning peer, as its hellos didn't say who had been away. | b9951f2 |
| With syncs of 200 ms, a cut of 3.5 s keeps the sides apart for 51 s and renumbers mail; a large join takes 30 s, not 5. A disk that is cured and idle counts as slow for 22 s. | **Stays**: L12, and [the price](../slow-disk.md#the-price). |
| With live mail at 62% of a 1 MiB/s link, a catch-up takes 8 to 33% longer. Bodies of 3 MB take about 15% longer on a long link. | **Stays.** |
| At 256 KiB/s and 250 ms, a lease can lapse behind the backlog, so a plain restart renumbers mail: 6 of 144 shapes of restart, against 8 before. | **Stays.** |

64 storms on loose links, with cuts, restarts, an empty disk and every idle account dropped from memory, broke no promise about mail or numbers. In those without an empty disk, the healthy side answered within 2.6 s.
No failed read of a body, in 49,769 tries, gave a FETCH or a SEARCH a wrong answer in place of an error. The new merge rules were only read, and simulated.

| change to a test or a checker | as strict? |
| --- | --- |
| Loose links and put-off joins, each in a quarter of the simulator's seeds (debebff, b580357, b9951f2) | Yes: the judge is the same. Those seeds take another course, and each old mutation is caught about as often as before. Two are caught in only 1 seed of 10,000, as before. The reviewer wrote b9951f2. |
| A second act for twins, and a judge of renames (83acda9) | Stricter. |
| That act ends its slowness before the pair must settle (f233aa5) | Yes, though it followed three failures. The act was new, and its slow rounds outlasted the 30 s, which stay. The two seeds that still failed passed every check when given 60 s. |
| Nobody knows of a change while its only disk is away (4651860) | It excuses only what `moves` allows, and a new mutation shows what is still checked. |
| One mutation lost half of its edit (a23e7b4); the simulator's disks keep the highest UIDVALIDITY (6c48c43) | Yes. That half is no longer in the code. |
| `TestMergingTwoFoldersUndoesNoMove` on shared helpers (2d2d074) | Yes: it still fails with the old rule. |
| Tests moved between files (8b15a44); the window's tests (46558f8, faf6e19, f89d824, 0441bc6); reading ahead (7785638) | Yes. The last now fetches whole bodies, as headers take another path. |

`test/faults` and the history checker didn't change. Three promises did get narrower: L12 is new, L4 has a case in which UIDVALIDITY can't be known, and a lost disk may take the last verdict's numbers with it (2bfec13).
The last two describe what the server already did.
