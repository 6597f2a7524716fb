# Catching up: what was in the way

*Written for the first design: sending bodies before facts is gone from [the second](second-design.md).*

These are single exploratory runs of `twinlab bench catchup` on a 32-core virtual machine with both sides on one disk, whose host was sometimes
contended. They show why we chose what we did. The repeated, alternating runs are in [the first design's figures](first-design-catch-up.md).

## The disk counts reads, not bytes
The first pair (1de27a7) took 17.4 s wide, 16.5 s deep and 12.7 s split for 225,000 messages in 100,000 mailboxes (deep: 1,250). Two shapes with
nothing in common but their bodies took the same time, so the bodies were the limit.

Our first guess was a disk throttled to 300 MB/s, because the lab's own probe often said so. It was wrong: the probe wrote through a cold page cache.
With direct I/O the disk gave 2,600 MB/s, reading or writing 1 MiB at a time, but only 11,000 to 14,000 reads a second of 24 KiB. At a read for each
body, 900,000 would take over a minute however good the rest was. [An earlier trial](body-transfer.md) on another machine had found nothing to gain
from disk order; it kept a read for each body, and so couldn't.

| order of reading | |
| --- | --- |
| Account by account, as the metadata asks. | The baseline, ad5b61a. Still the path for whatever the list below misses, and for a rebuild. |
| In disk order, all bodies first, then the accounts. | 4b31b48 with `NOOVERLAP=1` in the servers' environment. |
| In disk order, each account joining as soon as its last body has gone. | Kept (4dad4bd). |

While the peer is away, each delivery also notes its body's place on disk in a list. Catching up offers that list to the peer, which pulls what it
lacks, half a megabyte to a read. The list is only a hint, so no promise rests on it. Bodies then crossed at 900 MB/s, read and written on one disk.

## One goroutine was the next limit
The whole run hardly improved: 14.6 s for split. Live acks took 60 to 100 ms at the median even while the disk was nearly idle. We guessed at Pebble's
commit pipeline, and spent a while on its lookups. Timestamps in the frames showed the truth: steps took 0.1 ms and syncs 1 ms, but a message sat 130 ms
in the link. The one goroutine that read messages woke another for each, and could do that 24,000 times a second. Now it hands them on in batches when it is
behind, and those that no client waits for go to a few workers of their own. In the same commit (4b31b48) we cut what a side may have queued at the disk from 6 MiB to 2.

| 180,000 messages, 80,000 mailboxes, split | bodies first | overlapped |
| --- | --- | --- |
| before (on a contended host) | 14.0 s; ack p50 102 ms, p99 422 ms | 13.4 s; 177 ms, 778 ms |
| after | 9.2 s; 27 ms, 264 ms | **7.8 s**; 41 ms, 343 ms |

Overlapping costs live latency and some CPU, since accounts are visited in no order. We kept it: it is faster, and if the link breaks again or the sound
disk dies, the accounts that are finished are safe, where bodies without their facts are worth nothing. The same change took `steady` from 11,600 to 18,200 a second.

## Smaller things
- Pebble's `Get` ignores the filters of its last level, so every new message cost a block read to find that it was new. An iterator can use them.
- One iterator for all of a step's lookups took them from 23% of the profile to 16% (85219cb). We could not show a change in wall time.
- Larger index blocks, fewer levels and earlier compaction were tried with that, showed nothing on the body index's lookups, and were dropped.
- A delivery used to pull its account's whole backlog forward. The busiest accounts have the largest backlogs and the most deliveries, so that undid the
  disk order for half of all mail. Now only a reader does so, or a delivery behind at most 4 MiB.

## What was still in the way
At full size this took 57 to 67 s. Live syncs queued behind the sweep, the largest account finished last, and lookups were a third of the CPU.
[The next entry](sweep.md) deals with those, and narrows the last rule above.
