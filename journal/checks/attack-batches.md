# The attack on batched joins and the shared step

Nothing was lost, doubled or wrongly numbered. Three faults of delay and memory were found in the batches, and fixed before they were merged.
All runs shared three cores of a busy machine, so a side had two workers for batches. Nothing was run at full size.

## What broke
| fault | how it showed | fix |
| --- | --- | --- |
| A batch looked at its clock only between steps. So up to 15 accounts stayed locked through a neighbour's step, however long. | One account's step stalled for 5 s, and its neighbour's delivery took 5.1 s. | A timer commits the steps that have run. |
| Crossing off bodies counted as a client's use, so a catch-up still pushed clients' accounts out of memory. Its test had no mail. | 100 of 100 accounts stayed loaded. | Crossing off only passes. |
| A join waited for a busy account while it held a worker's turn and the batch's iterators. | By reading. | Such an account joins after the batch. |

## The runs
The **many accounts** runs used a script of their own. Each round parts the pair, delivers to both sides and reads some mailboxes on each. It then links them at 80 ms, with clients on both.
A round has no fault, a link of 2 Mbit/s, or four kills, cuts or pauses, each just after a link comes up. Once status says that all is safe it cuts the link, and compares every mailbox on each side alone.

| run | before or after the fixes | result |
| --- | --- | --- |
| `twinlab chaos`, 3 minutes, 40 accounts, an outage before each fault | before | No violation in 36,116 events. |
| The same for 150 s, with old, empty, damaged and slow disks, power cuts and crashes in a rebuild | after | None in 26,386. |
| `test/check` from 50b7ed17: `upgrade`, `kill-apart`, `kill-linking` | before | 11 rounds held. |
| `test/check`, drawing from `power`, `slow-disk`, `hung-disk`, `slow-join`, `backlog`, `withdraw`, `kill-linking`, `flood` | before | 14 rounds held. |
| Many accounts: 2,000, then 1,500 | five rounds of each | Held. |
| The same with 50b7ed17 as side a, and as side b: 1,000, then 800 | ten rounds before, four after | Held. |
| The same with servers built for the race detector: 400 | three rounds after | Held, with no race. In the round with four kills a look took 3.6 s, and a message reached its fourth UID. |
| One fixed backlog of 1,000 accounts, against fcbe0728 | two rounds of each, after | Both renumbered 380 messages, and then 1,088. At 2 Mbit/s they took 6.6 s with batches, and 6.5 without. |
| `bench catchup`, `split`, 5,000 mailboxes, 80 ms, 20 Mbit/s | before; once with batches and once without | Safe in 6.9 s against 7.1; ack p99 250 ms against 262. |
| `bench catchup`, `rebuild`, 2,000 mailboxes, 20 ms | after; twice with and once without | Safe in 2.2 s against 2.3; ack p99 384 ms against 351. Beside other runs, 4.1 s and 659 ms. |
| A panic in one account of 40, at four points on each side, on the fake clock | before | Only that account was set aside, and it joined later. |

`split` with batches counted two stale opens, and none without. Its opens begin once 16 KiB have crossed, which on a long link may be before the sides are linked. That is the likely cause, but it was not traced.
Later rounds with no fault or a narrow link checked every look that began once both sides said that they were linked, and none was stale.

Reading found no stale read: an account is acquired before its batch begins, and borrows the iterators only if its last step had ended by then.
A batch waits for no account's lock while it holds another's. A message still waits for its own ticket, and one that lingers is only one that the network might have delayed.

## The shared step
| change | verdict |
| --- | --- |
| A bid is queued after `Flush`. | Harmless. It still goes before the commit. |
| `Deliver` looks for a spoilt body after its extra sync. | Stricter: the look is nearer to the answer. |
| The simulator waits for no sync after an empty commit. | As strict. Messages and answers leave sooner, as the server's do, so a crash has more chances to show one that left too soon. |
| Seeds from 400 to 900 million kept the old disk, so that the replays of old bugs would meet them. | It didn't earn its place. |

We compared what clients are shown, and when, in the 18 replayed seeds. Against fcbe0728, 11 differed even without batches, and all 18 with them. Between 50b7ed17 and fcbe0728, 14 had.
**So a replayed seed is no lasting test of its bug.** Each bug needs a test that spells out its steps. No test but the replay cites E13, E14 or E15.

The old disk is worth having for another reason: a batch gives its commit's ticket even to a step that wrote nothing. It should be among the seeds that are played every day.

The outbox's new check hides an older one. With the sync before the ack taken out, 2,832 of 3,000 seeds stop at "no second copy", and only one reaches the lost mail that the mutation's row expects.
