# No step as large as an account

The second design sent reports and verdicts in parts, but still made and stored each in one step, and retold an account to a rebuilt peer in one more.
`twinlab scenario size` showed what that cost. With 1.1 GiB of views each side needed 8 to 10 GiB, and on machines of 16 GiB the link ended. The owner of a million
messages waited 8 to 11 s on the sound side of a rebuild.

| option | |
| --- | --- |
| [Several verdicts](verdicts-in-parts.md), each for a stretch of the log. | What we had. It bounds the numbering, but whatever was numbered alone went whole into the first, and a rebuild, an audit and a waiting client each turned it off. |
| The follower puts the parts aside on its disk, and copies them into its view after the last. | Not built. It writes all twice, the leader needs a snapshot, and a crash in mid-copy needs a recovery of its own. |
| The follower stores each part in its view as it comes. | Kept (`merge/parts.go`, `protocol/parts.go`). |

The leader numbers a slice of its log, and sends a part of what its views have beyond the agreed point, until both are used up. That part is the verdict; for
most rounds it is also the first. It reads its views in the order of their modseqs, so it needs no snapshot: what a client changes meanwhile moves ahead of the cursor.

We had taken it for granted that half a verdict is a corrupt view. It is only an unagreed one, like that of a side which has numbered alone, given three rules:
- All that has vanished crosses before any entry, so no message has two UIDs.
- The follower shows nothing between parts while the link lasts.
- It logs each message that a part leaves different from its facts, so if the link ends it puts those right by itself.

60,000 simulator seeds found nothing in that, but 10,000 found nothing without the last two rules either. `protocol/parts_test.go` has a story for each.

**A join** goes the same way (`merge/joining.go`). The promotion rule treats each UID by itself, so the leader cuts a folder into stretches of 64, and the third rule keeps the
view sound between steps. We first meant to leave this, as a corner of a corner. But `--of promotion` took 13 GiB, and one commit held up every other account for 4 s.

A rebuild retells 1,024 messages at a time. After a disk was lost with its witness, every entry was also rewritten at a higher modseq, so that clients would read its flags
again. A folder now has one floor for its entries' modseqs (`Restamped`), and none is rewritten.

| `twinlab scenario size`, one run each, on a busy machine | before | after |
| --- | --- | --- |
| `--of views`: heap of a side | 8 to 10 GiB in all | under 400 MiB |
| `--of views`: the owner's longest wait | | 0.5 s |
| `--of promotion`: heap of a side; the others' p99 | 13 GiB; 418 ms | 633 MiB; 20 ms |
| `--of rebuild`: the owner's longest wait | 8 to 11 s | 0.7 s; 0.4 s with the witness lost too |

## What went wrong
- We moved the withdrawal of moved mail to the end of the retelling, where nothing numbered that mail again. Seed 14209 lost a message from a view.
- Slices were first counted in lines. With 15 KB of keywords in each, a step took 0.2 to 0.4 s and the owner waited 10.7 s. They are now weighed.

## What is still one step
- **Dropping the log** after the verdict reads it once: 0.4 to 0.8 s for a million lines.
- The first look at a folder numbers all its new mail, and a repair or the loss of both disks goes through the whole account.

The owner of an account that is being promoted waits until that is over, as no view in between may be shown. The leader also holds the report in memory.

## Why a promotion took two minutes
`--of promotion` took 115 s on four cores, and its owner waited 27 s. Now that is 52 to 57 s, and 18 to 19 s. In `--of views` the owner waits under 1 s.

- Each step that sent a chunk read all the lines that the peer had sent meanwhile, to see whether any was ours. That was over a third of the CPU while facts crossed.
- The follower answers a verdict's parts once for each sync, and with eight on their way both sides were idle half of the time. Now there are 32.
- Steps four times as large were dropped after one run, on a busy disk, in which other accounts waited 3.6 s.

What is left is the keywords: without them the same 75,000 messages take 3.7 s, and the owner waits 1.9 s. Every fact and entry spells out its 15 KB, the join reads and writes those
several times, and Pebble's compactions cost as much again. Only storing and sending each list once would cure that. It changes every record and its recovery, so we have not.

## Whose time a long verdict takes
Its parts are one debt, or the leader's clients would wait for them all. That debt also ran while the next part waited for the leader's own disk, so a slow leader went ahead, and its live
mark kept the lead from the healthy side (seed 60484938). The clock now stands still while the follower has answered every part that has left.
