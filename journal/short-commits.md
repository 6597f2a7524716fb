# What clients wait behind in a rebuild

**The problem.** While a million small messages were rebuilt, the sound side's acks and opens had a p99 of 100 to 230 ms, against a limit of 100. The rebuild took a third of 50b7ed17's CPU, against a fifth.

Profiles don't show waits. So we took Go's execution trace of both sides, and listed each wait of a client's goroutine that was over 25 ms, with the stack that ended it.
All runs here had both sides and the lab on five cores of a machine with a load of 60 to 175. One build's CPU time varied by a third.
Unless it says otherwise, a run is `bench old --stores old --rows rebuild --uneven --large 100000 --deep 20 --share` on tmpfs, **with the read-back left out**. One further run at a million, with every message read back, was right.

## The waits
| the wait | the change |
| --- | --- |
| A delivery makes five commits in a row on the new side, and the sound side's ack waits for those too. Pebble ends no commit before all earlier ones are in its memtable, and a run of bodies was 2,048 keys. | A run is committed 64 bodies at a time. That costs about 0.6 µs a body. |
| An open queued behind all the backlog's pauses, for up to 102 ms. | It waits for one ([S91](bugs/S91-an-open-that-queued-behind-the-backlogs-pauses.md)). |
| Large mail was not pulled in a link's first half second, so its ack took over 200 ms. | It is, once the path is seen to be wide ([S92](bugs/S92-large-mail-waited-for-a-young-link.md)). |
| The sound side decoded every message of an account that had new mail, to find those that the lost disk never confirmed. That locked one of 100,000 for 900 ms. | It decodes one field: 200 ms. It still reads them all. |
| The benchmarks kill side b just before the clock starts. Side a's clients must then wait until it has linked again, or its lease is over: 80 to 220 ms. | None, as that is what a lease is for. But in a run of 4 s it is over 1% of the time, and so **it sets the p99**. `old` now also gives that from the link's start. |

What is left on five cores is mostly waiting for a processor, and then a convoy's references.
With mail of 180 KB on a real disk, a delivery waits for its own sync and the peer's, at 5 to 17 ms each behind the stream. That file system has no journal.

## Latency
Each figure is one run. "Linked" leaves out the last row above.

| the sound side, ms | | ack p50 | ack p99 | linked | open p99 | linked |
| --- | --- | --- | --- | --- | --- | --- |
| a million, 500 deliveries a second | 03097b4c | 50 | 492 | 494 | 494 | 494 |
| | lists sized once | 43 | 240 | 242 | 202 | 199 |
| | and short commits (of runs sorted together), S91, one field | 23 | 204 | 173 | 206 | 126 |
| a million, 100 a second | 03097b4c | 30 | 162 | 156 | 208 | 98 |
| | now | 20 | 180 | 141 | 228 | 220 |
| four million, 100 a second | 03097b4c | 25; 24 | 189; 127 | –; 122 | 256; 102 | –; 94 |
| | now | 15; 16 | 90; 111 | 78; 98 | 106; 152 | 62; 103 |
| a million at 300 Mbit/s, which leaves cores free | 03097b4c | 10 | 81 | 57 | 120 | 64 |
| | now | 8 | 68 | 43 | 113 | 49 |

So the median fell by about a third. The tails are too noisy here to say that the limit is met, and an open's p99 is nearly its maximum.

`catchup --shape rebuild --mailboxes 1000 --messages 10000 --mean 180000 --live 200 --opens 20`, on a shared disk, with every answer checked:

| | safe, s | over a plain copy | ack p50, ms | ack p99 |
| --- | --- | --- | --- | --- |
| 03097b4c | 2.33; 2.62 | 1.14; 1.33 | 27; 29 | 104; 97 |
| now | 2.12; 2.15 | 1.18; 1.39 | 26; 26 | 89; 99 |
| with a queue at the disk that never grows | 3.88; 2.65 | 1.93; 1.52 | 27; 19 | 621; 120 |

So that median is the price of [a full stream](keeping-the-stream-full.md), and the queue stayed.

## CPU
| 100 deliveries a second | safe, s | CPU µs a message | written, over its size |
| --- | --- | --- | --- |
| four million: 50b7ed17 | 193 | 220 | 12.4 |
| 03097b4c | 37.0; 34.7 | 34; 37 | 1.7; 1.6 |
| now | 26.3; 35.2 | 27; 36 | 1.8; 1.6 |
| one million: 03097b4c | 10.0 | 43 | 1.7 |
| now | 8.9 | 36 | 1.7 |

At four million, time is 0.14 to 0.18 of 50b7ed17's, and CPU 0.12 to 0.16. That is mostly because its cost grows with the store, and ours doesn't. Ten million were not run.

Runs in turn can't show a gain of a tenth here. Three builds **at once**, on the same cores and with hardly any clients, share their noise:

| a million, CPU s | 03097b4c | lists sized once | now |
| --- | --- | --- | --- |
| three runs | 37.7; 37.1; 36.5 | 34.5; 30.9; 36.1 | 37.4; 34.8; 34.7 |
| two more | 38.1; 39.4 | | 36.1; 36.1 |

So sizing lists gained about 9%: the two sides had allocated 7.6 KB a message, and now under 4.5. Finding an offered body's place in its offer, and not in a map of all, gained 0.6 µs by the profile. Short commits took some back, and **the net gain is 5%**.

The floor is about 5 µs: [3 for the records](snapshots.md) and [2 for a body](streaming-a-rebuild.md). The profile is flat. Of 26 µs at four million, the body index takes about 8 (3.4 for entries and lines, and the rest for references, flushes and the last scan),
the records 5, system calls 2, maps of flights and pins 2, and allocating and collecting 3. Only [an index of our own](new-bodies.md#what-is-left) would change much.

## What we didn't
The first two are in [a patch](short-commits.patch).

| | why not |
| --- | --- |
| Sorting the runs that wait together, before cutting them into short commits | 3.9 µs a body against 4.7, which is 2% of a rebuild. It needs few indexers, and we could not try that on many cores. Sorting each run by itself gained nothing (4.8). |
| A convoy's references in short commits, ahead of its step | The trace blames them for most of the waits for Pebble that are left. But a trial's linked ack p99 was 160 and 149 ms against 132 and 116, and with cores free 428 and 48 against 43. And a start would have to take back those of an unfinished shelf. |
| Finding unconfirmed mail in the log | The log is trimmed by other positions, so the head would need a new one, on which the withdrawal of UIDs would then rest. |
