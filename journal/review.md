# A hostile review of the protocol and storage

## The problem
The simulator drives the pure packages, and `twinlab chaos` kills processes. Neither loses the page cache, hangs one half of a disk, or
starves the link, and neither is written by someone who is trying to break the code between them. So that code was read line by line, and each
suspicion was written as a test of two whole servers, in `internal/node`.

The tests run on a fake clock (`testing/synctest`), with disks and a network in memory. So they use the default lease, check the 3 s
bound exactly on any machine, and fail if a goroutine is left over. On two cores they take 8 s, and 16 s more for a part of them with `-race`.
The race detector of Go 1.26 crashes when two threads fire one fake clock's timers (golang/go#78156), so it gets one thread there.

## Power loss
    go test ./internal/node -run EverySync              # about 300 outages: one kind at each sync, in turn
    go test ./internal/node -run EverySync -thorough    # about 1,500: every kind at each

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
  the whole command would end the link, and renumber mail, for a peer that works.
- **Mail that takes over 2.5 s to cross ends the link once**, if a client reads that account meanwhile.
- **A full disk sees only the peer's first window of changes**: 1,024 changes or 16 MiB for each account, and about 2,000 accounts. Deletions beyond it
  wait for room. Deleting on the full side always works. Until there is room the sides are apart most of the time.

## Suspected, and not proved
- A verdict that needs over 30 s to cross and be stored (about a million messages on a slow link) may be cut off at every link by that account's own clients.
- The list of bodies to ask for again is in memory, and holds 10,000. After a restart only a reader or the scrub finds them, and until then status doesn't count them as on one disk.
- A disk that hangs only on reads, or only on bodies over 2 MiB, is not reported to the peer. During a large round that costs its clients 30 s.
- Pruning steps an account without asking for a sync. If that is its first step after `resume`, its new UIDVALIDITY can be shown up to a second before it is durable.
- A delivery to `user+Folder` may wait for a slow peer twice: to learn of the folder, and for the second copy.
- A full disk is tested here through `DiskBudget`, not by `ENOSPC` from Pebble's own writes.
