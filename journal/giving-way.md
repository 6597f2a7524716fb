# Giving way at the disk

Acks during a catch-up took 50 to 94 ms at p99, against a limit of 50. [A shorter queue at the disk](sweep.md#a-slower-day) hardly helped them, and made the deep shape half as slow again.
We meant to let the queue's bound follow the delay of live syncs. Timing each stage of a delivery showed a better way.

The figures are single trials from a kept backlog at full size, as in [sweep.md](sweep.md), on a machine that others were using. The same build could differ by 8 s between trials.

## Where a slow ack goes
In a split, with a first version of the pause below, in milliseconds:

| deliveries | own body | step | own metadata | then the peer |
| --- | --- | --- | --- | --- |
| the quicker half | 3.1 | 0.2 | 2.2 | 0.7 |
| 90th to 98th percentile | 4.7 | 0.4 | 3.5 | 16.3 |
| 98th to 99.5th | 5.7 | 0.8 | 4.4 | 21.8 |

No one sync is slow. The slow deliveries are longer chains, most likely those that first pull their account's few older messages across. Every link of a chain
waits in the same queue. So shortening that for everybody pays for much that isn't needed.

## The options
| split | s | ack p50, p99 (ms) |
| --- | --- | --- |
| Before. | 32.3 | 17, 51 |
| The backlog pauses while any one sync has taken 5 to 8 ms. | 33.8 | 17, 54 |
| It pauses while any delivery has taken 20 ms in all. | 37.8 | 14, 40 |
| The same, with twice the queue. | 35.7 | 17, 51 |
| After 15 ms, and for a fifth of the time at most. | 34.5 | 13, 41 |
| The peer pauses too. | 34.1 | 12, 37 |
| After 22 ms, and the metadata's warming pauses too. Kept; three trials, on a quieter machine. | 31.4 to 32.3 | 12, 34 to 36 |

- **On an empty disk the rest of a chain takes some 5 ms,** going by the mean length of a pause.
- **15 ms was too eager.** In a wide trial whose acks were already good, it cost 5.6 s of 31 for a p99 of 28 ms, not 33.
- **A pause is a debt**, which also lengthens the patience. Otherwise a disk or a link on which every delivery is late would stop the backlog.
- **The peer must hear of it,** as a delivery waits for both disks, and an MTA may be using only one side.

Checked and alternating, at a third of the wide size: ack p99 was 41, 32 and 81 ms before, and 51, 30 and 40 after (with other changes of that day), in 11.7 to 13.2 s and 12.4 to 14.0.
At half size, 72 to 81 ms became 32 to 40. But **the full-size rows still missed, at 54 to 212 ms**: see [the first design's figures](first-design-catch-up.md).
We guess that a slower disk uses up the fifth of the time that pauses may take, and that the queue should then shrink too. That is untried.

## Opening a deep mailbox
Most of a slow open was not the SELECT. It was the listing: a header from each message, one read at a time, each behind the backlog's queue.
Now a FETCH that has had to wait for the disk orders the next 32 bodies at once. One that finds them in memory orders nothing. Deep's open p99 fell from 1.4-1.8 s to 0.5-1.0,
of which the SELECT is 0.24 to 0.46. That still misses 250 ms. Worked out, and not measured: such a mailbox has 2,000 scattered messages to read, which is 140 ms of the whole disk.

## What didn't help
- **Fewer syncs.** Worked out from the cost of one alone, they take about a third of the disk's time. But starting one only every 4 ms made wide take 39.9 s, and bulk groups of 8 MiB 39.0, against 31.5.
- **More joins at once**, for the 3 s that follow the last body. 1,024 looked 5 s quicker in two pairs of wide trials, but that was the machine: in three quiet pairs of splits,
  768 took 30.3 to 32.0 s and 384 took 31.4 to 32.3, with slightly quicker acks.
