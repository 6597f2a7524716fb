# The stand-in's rules

While its peer is away or late, a side acknowledges from one disk. A review of 43dbbf6a made the simulator's judge strict, so that it
excused no acknowledged change after a single loss, and 367 seeds in 1,000 failed. Its prototype of a stand-in brought that to 65 in 8,000.
This page is about the rest of the way. The rules are in `core/merge/lodge.go` and `core/protocol/lodged.go`, and the server and the simulator both call them.

A stand-in keeps a replaced machine's hand-over, lodged in advance. A second outbox would have needed a recovery before anybody could merge it.
A copy-only link, read at once, gave a message three UIDs in 28 seeds of 1,000.

## The rules
The numbers are the review's, and the mutations go by them. Those marked * have changed since.

| | rule | where |
| --- | --- | --- |
| 1-3 | Each run writes a stream, headed by its disk's record. An entry has an account's lines from the later of the cursor and `Stored`, and names the line before. | `Lodge`, `Continues` |
| 4 | A body goes with the line that made it, and with the call that brought it. A sweep adds those that the peer has confirmed only the facts of. | `Lodge`, `BodiesAtRisk` |
| 5-7 | An answer waits if the peer may lack what it changed or showed. A stand-in never moves `Stored` or `Safe`. | `RestsOnOneDisk` |
| 8* | A stream is read only when its disk is known lost, and is not the peer's present one. | `Judge` |
| 9* | Bodies first. The last lodged move rescues, if it [outlives the deletion](one-rule-for-moves.md). | `InheritLodged` |
| 10* | No entry is taken past a hole. If its run may have run twice, only a record proves that mail was here. | `TakeLodged` |
| 11* | A stream that may be a copy's waits for `admit`, which takes its mail, holds and revocations. | `doubts`, `AdoptLodged` |
| 12* | A moved message gives up its UID: at once if the peer is declared gone, and otherwise by a fact. | `withdrawNow`, `giveUpNumber` |
| 13-15 | A stream goes when both disks have all that it was kept for. | `MayDrop`, `HasOnBoth` |
| 16* | A disk is old if a stream at a third machine extends its history, unless the peer has taken it since they parted. | `HearLodged` |

## One reader for the default folder
The folder beside the witness is on the machine that lost its disk. That side could have merged it into its empty disk, or replayed it as a bequest.
But an empty disk has heard nothing, so it can't tell news from mail that was deleted, and a bequest would have been a second reader with its own doubts.
So the peer reads the folder over the link, as one more stand-in. The folder is rolled back and cloned with its machine, so rule 16 never asks it.

## How it is judged
Each seed is played twice: as before, and then with stand-ins. To put them into the first play would have cost nothing, but would have changed every
recorded seed of a bug or a mutation. A pair without a stand-in that is up still has to be right, too.

The prototype read streams before each step, in no time. A server can't, so here the reader takes its time, passes over entries, and may come after the rebuild.
That alone found two of the faults below. A loss therefore excuses a change as it always did, until the pair is whole and at rest. Then the excuse is taken back (`judge.Restored`).
What is promised depends only on whether a stand-in was up, and never on what the rules made of the call, or a missing rule would excuse itself.

Still excused: a second loss, of the reader's disk in the rebuild or of the stream; all but the mail, if the writer's own disk was old or half rebuilt;
and the same if a machine goes back to the very end of a run, as its later runs then look just like a drill on a copy of the stopped server.

## The prototype's 65 failures
| seeds | cause | cure |
| --- | --- | --- |
| 53 | Mail stayed in a doubtful stream. | The operator admits it, and the judge demands the mail. |
| 6 | The `haunt` act expected mail that a client had since deleted. | The act was wrong. |
| 4 | Tombstones stayed for good. In the one that was traced, `NoteLostPeer` had pinned them after a mistaken `declare-gone`. | The reader no longer calls it. |
| 1230 | The reader had dropped a double, and the writer had stored that drop before its user deleted the other copy. The reader couldn't know, so it rescued the double as the last copy. | An entry with a deletion says what its writer had heard. |
| 3584 | A message was moved twice, in two entries, and deleted by the reader. The first entry rescued it, and the second met only the tombstone. The old disk made its own copy from the last state, so the two rebuilds differed. | The copy follows later entries. |

Both unexplained seeds had one root: **a lodgment is not a whole log.** A replaced machine tells each message's last state, and what it has done about our lines. A stream has neither.

## What else went wrong
- **Rule 9 by marks.** `NoteLostPeer` marks only deletions that the peer hadn't stored. If it had, it made the rescued copy itself, but no answer lodged that line. Now every lodged move
  rescues, even from a deletion after the rebuild. That is simpler, and let the judge drop an exception. A copy that is moved back to where it was deleted stays: a later entry may move it out again.
- **Both sides deleted the copy that was kept for a double.** The writer's user had kept the double, and only the writer would have rescued it. 1 seed in 1,500.
- **A move that overruled ours, and then a deletion, lost the message.** In a whole log that move is left out, and ours rescues. Real processes found it, as the judge excused a move that a lodged one overruled. It no longer does.
- **A UID came back** when a message was moved away and back, and the stream was read after the rebuild had withdrawn moved UIDs. 1 in 5,000.
- **A restored disk that took one delivery alone made its own stream doubtful,** so every restore would have called for an operator. Worse, a drill on a copy of a *stopped*
  server lacks nothing of any run, and once it was admitted its deletions would have been read from its folder. Both were found by reading. Such a stream is now *spent*.
- **Wrong guess: the spares' `peerPartedFrom` would do for streams.** It took the real machine for the clone whenever its successor was a snapshot: up to 15 seeds in 500. The one that has less of the shared run is the copy.
- **A drill's own witness cleared its stream** ([RS8](bugs/RS8-a-wiped-drill-machine-brings-its-deletions.md)). Now one former machine that parted from a stream's disk, and linked, is enough for doubt.
- **Rule 16 made a sound disk old** in 3 seeds of 5,000. A meeting that only one side stores gives a birth out twice, and the lost disk's stream then refuted its successor at each start.
- **Three mutations survived at first,** rule 16's among them: the check of the witness was reset by every loss, the judge didn't ask for what a sweep lodges, and no act looked at the UIDs after a declaration.
- **The judge was wrong in 3 of 12,000 fresh seeds.** Two were a rescued copy that followed a move back. In the third a snapshot that had served alone was found old, came as a spare, and its stream was lost too.

## Limits
- A snapshot that had served alone, and that a stand-in finds old, comes as a spare and needs `admit`.
- A move lodges its body only in a pair that keeps no deleted mail (RS3), or one large MOVE would fill a stand-in. If the reader has deleted that message, and its bin has let it go, the rescued copy is named as lost.
- A stream that is read only after the reader has pruned a tombstone can't rescue that message.
- If a machine goes back to a snapshot with its memory, the first run's mail is kept, but its flags, moves and deletions may pass for lines that were heard.
- A copy of a stopped server passes for it under rules 11 and 16, until the real one has linked again.
