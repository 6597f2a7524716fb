# From a minute to half of one

*Written for the first design: sending bodies before facts is gone from [the second](second-design.md).*

The [first sweep](catch-up.md) left the full split at 57 to 67 s, with acks and opens three times too slow. We blamed Pebble's lookups, which were a third of the profile.
They were the least of it: the limit was the disk's queue, and most of what stood in it was reads that we had meant to avoid.

A full run takes five minutes, of which one is the catch-up. So we kept one diverged pair, and started each trial from hard links to it. Each figure below is one
such trial, at full size, on a shared 32-core machine with both sides on one disk, and without the read-back. The checked, alternating runs are in [the first design's figures](first-design-catch-up.md).

## What the disk is
We should have measured this first. With direct I/O of 512 KiB, and a small synced write beside it:

| writers, readers | MB/s written + read | the small write, p50 and p99 |
| --- | --- | --- |
| none | | 0.3 and 0.5 ms |
| 1, 1 | 844 + 1,182 | 1.1 and 1.9 ms |
| 2, 2 | 784 + 1,235 | 2.8 and 5.1 ms |
| 4, 4 | 585 + 1,431 | 7.7 and 18 ms |
| 8, 8 | 553 + 1,433 | 21 and 83 ms |

It serves one request at a time, at 2 GB/s in all. A longer queue adds nothing but delay, and at [the rate of small reads](catch-up.md) each costs as much as some 150 KiB of a large one.
20 GiB read and written again can't take much under 22 s. Nor can one disk that does both reach 80% of its write rate.

## The split
| change | s | ack p99, ms | open p99, ms | reads a second, early on |
| --- | --- | --- | --- | --- |
| Before. (A fault in the trial added failing opens.) | 65.7 | 92 | | |
| A run of neighbours is one frame, one write and one commit (e6b3f6d). All bodies first, then the accounts. | 49.0 | 75 | 207 | 10,900 |
| The same, with accounts joining meanwhile, sorted by name. Kept. | 42.5 | 93 | 417 | 22,600 |
| The metadata is read in a row, the cache has more locks, and half as much is queued at the disk. | 37.3 | 65 | 93 | 8,200 |
| An account waits for the peer's bodies too, changes follow the sweep, and bulk syncs are rarer. | 35.7 | 55 | 74 | 7,700 |
| [Verdicts in parts](verdicts-in-parts.md). | 33.8 | 63 | 97 | 8,700 |
| A delivery pulls no backlog that it won't wait for. | 26.5 | 53 | 97 | 3,800 |
| 384 accounts at once on a short link, not 2,048 (afb3198). | **25.7** | **38** | **53** | 3,500 |

- **Each body cost a goroutine, a commit and four lookups.** Now the list says where it lies, the receiver asks its index once, and remembers
  what came early. With the rest, CPU fell from 1.01 to 0.45 s per thousand messages.
- **Pebble's cache had four locks.** It takes four for each CPU only if each shard gets 4 MiB, and 320 MiB on 32 cores doesn't. The cure costs 192 MiB there.
- **Live deliveries were the largest source of scattered reads.** One pulled up to 4 MiB of either side's backlog forward, although it waits behind only 256 KiB.
  We found this last, after blaming those reads on the metadata, and then on joins. Both were real, and smaller. The price: such an account's live mail
  is on one disk until its turn comes, like its backlog (limit L1).

## The deep shape
Here one side only reads and the other only writes, and the 50 opens a second pull half of all accounts forward by scattered reads.

| change | s | ack p99, ms | open p99, ms |
| --- | --- | --- | --- |
| As above. | 52.1 | 77 | 655 |
| More small reads at once, and gaps of 128 KiB read through. | 46.1 | 94 | 251 |
| Twice as much read ahead. No gain: the one writer was the limit. | 43.9 | 99 | 531 |
| One bound of 1 MiB for a side's reads and writes together (42d92e7). | 36.0 | 172 | 335 |
| Joins wait while Pebble's flushes are behind, and keep their place in the window until numbered. | 30.8 | 91 | 273 |
| Only the side with the backlog starts its join (c75f9f0). | 35.4 | **39** | 310 |

All deep accounts ripen in the last second. Their commits outran Pebble's flushes, which stalled every commit for 300 ms. And the side that had been down started
384 of them at once, since to it each had one change. The last row is 4.6 s slower, half of it in the sweep, which that change doesn't touch. Its last 4 s number the largest account.

## A slower day
Later the same disk gave only 1.4 GB/s. The split then took 35.8 s, with acks of 19 ms at the median and 55 at p99. With half as much queued, in pieces of 256 KiB, it took 37.6 s,
and 11 and 41 ms. The time had slack and the acks none, so we took that (1c16d7f). Reading the metadata before the sweep, and not beside it, gave 39.5 s and 38 ms, and was dropped.

That was a mistake, as we had tried only the split. In checked runs its acks still missed, at 50 to 67 ms. And where one side only reads and the other only writes, the disk
went idle: deep took 66.7 s and wide 52.8 (one run each), against 44 to 49 and 43. c6c9fc5 went back. [Pausing for late deliveries](giving-way.md) did better.

The trials flattered us in another way. Their opens fetched two headers, where the benchmark's fetch one for each message of the backlog. That is the likely reason why deep opens
took 0.3 s at p99 here, and 2.1 to 2.7 s there.

## What is left
- The disk. On a disk for each side the sweep would have twice the room; the bound of 1 MiB is fixed, and may be too little for a disk with a long latency.
- Opening a mailbox with tens of megabytes in the backlog takes a read for each message, about 0.15 ms.
- A rebuild doesn't use the sweep, and a sweep that is resumed takes large accounts for ripe too early. Both fall back to scattered reads.
  The narrower window didn't slow a rebuild: 150,000 messages in 1,000 accounts took 7.6 and 9.4 s, against 9.4 and 10.9 before.
- **Nothing bounds the work that clients pull forward.** After the outage in `bench churn`, 256 of them open deep backlogs at once. On 16 cores that took one link and
  17 s. With both servers on two cores the heartbeats waited behind the steps, the link ended three times, and it took 70 s. On a machine with a load of 119 it made no
  progress for 20 s, and the run failed on a `NO [UNAVAILABLE]`.
