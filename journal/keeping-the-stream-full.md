# Keeping the stream of bodies full

**The problem.** On 32 quiet cores `deep` took 1.6 to 2.3 times a plain copy, and `rebuild` 1.6 to 2.1. A million small messages took 6.4 s with nine cores busy.
Profiles showed no cause, as the time went in waiting. So we listed, ten times a second, where each goroutine of the stream stood, beside the bytes read and written.

**The floor** for large mail is the plain copy. The stream costs the pair 3 ms of CPU a megabyte, over a quarter of it for the cipher, so 1 GB/s needs three cores.
For small mail the floor is CPU: some 10 µs a body on the new side, with its flushes and compactions.

## What the timelines showed
| the wait | the change |
| --- | --- |
| Small mail: six offers of 1,024 were under way, and that is 2 MB. So no group ever filled, and each offer waited 8 ms for one, then for two syncs and two round trips. | While offers are answered within 200 ms, up to eight small ones share the place of a large one. A narrow link keeps six. Beyond eight they take turns with the joins, or they would take the clients' cores. |
| A rebuild's bodies waited half a second for the link to mature, since its joins used to take longer anyway. | They wait only until the path is seen to be wide. |
| Large mail: 50 frames waited for two writers. Each had one request at the disk, and none while it copied or synced. | A group's pieces are written side by side. The queue grows from 1 MiB to 6 for as long as requests take under 3 ms, so a slow disk keeps the old one. |
| Live syncs waited behind the backlog, even with that short queue. | The backlog's buffers are huge pages. |

## Huge pages
We wrote a bare copy to choose the queue's depth, and tried huge pages in it as an afterthought. Four writers synced 16 KiB each without rest. The disk was virtual, and others were using it; each row is four runs.

| requests of 512 KiB, each way | MB/s | the others' median sync, ms |
| --- | --- | --- |
| 2, ordinary pages | 178; 446; 1,010; 1,326 | 11.2; 1.9; 2.6; 2.1 |
| 2, huge pages | 82; 1,154; 1,390; 1,632 | 26.3; 1.6; 0.7; 0.5 |
| 4 | 1,254; 1,386; 2,096; 2,129 | 0.5; 0.8; 0.5; 0.5 |
| 8 | 1,347; 1,767; 1,830; 2,138 | 0.7; 0.5; 0.5; 0.5 |

Our explanation, which we have not proved: that disk's queue has 256 places, and a request takes one for each stretch of physical memory. Two requests from ordinary pages fill it.
A local NVMe disk should gain less. The benchmark's plain copy uses ordinary pages, as `dd` would, so it is not quite this disk's limit.

## Each change's gain
On 32 quiet cores, one run of each, with every answer checked. All rows have the first two changes. The plain copy itself took 2.5 to 3.1 s in `deep`, so small differences mean nothing.

| | safe, s | over the copy | ack p50; p99, ms |
| --- | --- | --- | --- |
| `deep`, 112,500 messages: the old queue | 4.57 | 1.76 | 19; 76 |
| huge pages | 3.82 | 1.39 | 17; 78 |
| **and the queue that grows** (two runs) | 4.13; 3.47 | 1.35; 1.17 | 23; 89 and 20; 88 |
| and pauses for late deliveries cut from a fifth of the time to 4% | 3.74 | 1.23 | 25; 78 |
| and a queue of 8 ms, up to 12 MiB | 3.68 | 1.50 | 26; 99 |
| `rebuild`, 56,000 messages: the old queue (3.3 to 3.9 s on an earlier day) | 2.46 | 1.72 | 22; 143 |
| **huge pages and the queue that grows** | 1.69 | 1.13 | 21; 120 |
| and fewer pauses, and the longer queue | 1.72 | 1.26 | 26; 122 |
| a million small messages, where only the offers matter (6.4 s before) | 3.86 | | |

Fewer pauses and a longer queue slow the acks, and gain nothing that these runs can show. So they stayed as they were. The growing queue's own gain is within the noise too; it stayed for the bare copy's figures.

## Then the convoys
Of those 3.86 s, the bodies took 1.9. The rest was one convoy of 65,536 messages after another, each with its accounts locked for 400 ms. They had been that long because each forced a flush, which [a shelf](shelves.md) doesn't.
Now a convoy has 4,096, and each worker installs one of its own. One run of each, with 400,000 messages on four busy cores:

| | safe, s | CPU, s | the new side's p99: ack; open, ms | its memory, MiB |
| --- | --- | --- | --- | --- |
| one long convoy at a time | 4.8 | 15.9 | 563; 558 | 552 |
| short ones side by side | 4.4 | 14.4 | 187; 402 | 435 |

The price is a table for each convoy, some 50,000 for 220 million messages. That has not been tried.
**A large account is still locked while it is installed,** for about 5 µs a message. Only writing its shelf before the step would end that ([S93](bugs/S93-deliveries-wait-for-a-snapshots-tables.md)).

## Memory
Each snapshot had a bound, and all together had none. Now the bytes that a side has gathered keep to a fortieth of its memory, and to 256 MiB. An account that finds no room goes through the log, unless it is small.
That counts each byte ten times. One account of 900,000 messages, which is some 170 MB on the link, took the side from about 0.5 GiB to 2.0. The simulator now refuses snapshots part way in one world of eleven.

## A restored backup
It was half as slow again as an empty disk, though no body crossed: each offered body was looked up, at random in the index. For 400,000 small messages on four busy cores:

| safe, s; CPU, s | an empty disk | a backup |
| --- | --- | --- |
| before | 3.4; 11.6 | 5.5; 18.2 and 6.5; 21.3 |
| after, in turn, on a machine that had got busier | 4.5; 14.9 and 5.0; 15.9 | 4.6; 14.8 and 5.0; 16.0 |

Now, if the Bloom filter knows seven eighths of an offer, and one in 64 of those are really here, the side believes it about the rest. That is safe because offers are only a short cut:
[the watermark's check](watermark.md) looks at every entry before the pair is safe. The sample catches a disk that has its index but has lost segments. With large mail a backup saves the bytes too.

## Narrow and long links
`wide` on four busy cores, in turn, against 294e0dbc. The later build has other changes too.

| safe, s | before | after |
| --- | --- | --- |
| 10 Mbit/s and 20 ms | 6.76; 6.76 | 6.80; 6.69 |
| 1 Gbit/s and 80 ms | 6.54; 6.70 | **7.19; 7.02** |

We suspected that half of such a link's 16 offers now take turns. That was wrong: a trace of the window showed bodies waiting for it all through the slow part, so offers were not the limit.
The time goes in the window's growth, which busy cores held back ([S82](bugs/S82-a-late-ping-kept-a-long-line-empty.md)). So the time follows the machine's load, in the old build too.
On the stories' clock, where work takes no time, the two builds were 1% apart. These runs have 14,000 messages in 4,000 mailboxes, on three busy cores, in turn:

| 1 Gbit/s and 80 ms | safe, s | median | ack p99, ms |
| --- | --- | --- | --- |
| 294e0dbc | 4.84; 5.58; 5.82; 5.94; 6.06; 7.99 | 5.9 | 232 to 465 |
| after | 5.24; 5.31; 5.60; 5.87; 5.90; 6.62 | 5.7 | 217 to 393 |
| **and with S82 fixed** | 4.74; 4.90; 4.94; 5.00; 5.58; 7.59 | 5.0 | 238 to 583 |

The plain copy takes 2.7 s, and starting and linking 0.7. Before the fix, on cores that other work was filling, 294e0dbc took 6.0, 7.7 and 9.2 s, and the later build 6.3 and 10.7.
With 16 offers that take no turns it took 8.4 and **25.2**. That run moved about 1 MB/s for 14 s, and we have no trace of it.

## What we didn't
- **Runs sent unasked to a blank disk.** Offering and asking were under a tenth of the CPU for bodies of 350 bytes, and next to nothing for real mail. It would be a second path, and a restored backup needs the first. Their locks are now taken once for each run.
- **Reading records of over 512 KiB in the order of the disk,** with the rest. They go first, as they did. In the other order a FETCH behind a backlog on a narrow link took 179 ms, where its story allows 160.
- **Records of over 2 MiB** still pass through the page cache, and get a segment each. An offered one is no longer hashed. That is not measured: the benchmarks' mail has hardly any.
- `deep`'s run that was twice as slow as its neighbour did not come again in six, and is not traced.
