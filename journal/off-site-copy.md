# The off-site copy

## The problem
Whatever takes both sides takes all mail since last night's backup. We wanted a copy a minute behind, with history, that the pair can't erase.
It must follow either side, and send no body again after a change of side or a rebuild.

## Why it is not a backup in a loop
We meant one mechanism to serve both. But a backup is a data folder, and its manual promises folders that are whole, and that `rm -r` prunes. Files won't do here:
the sides have the same bodies in different segments, collection and a rebuild rewrite those, compactions rewrite the tables, and each run seals the open segments and pauses collection.
So the two share what comes after the format: filling a data folder, restoring an account, encryption and the token. A restored copy *is* a backup, so no rule of replication is new.

## The design
[The package's comment](../internal/ops/backup/offsite/offsite.go) has the layout. None of the rejected designs was built; their figures are estimates.

| question | chosen | instead of | why |
| --- | --- | --- | --- |
| What has changed in the metadata? | A tap on the writes to Pebble's log, folded to the last write of each key. | Scanning each changed account. | At 500 deliveries a second nearly every large account changes in each round: 3 GB a round at 10 million messages. |
| | | Parcels by modseq, as a move has. | They need UIDs, so copying a side that is alone would number its mail, and get it promoted. |
| | | A hook in the commit. | Package `body` and others write to Pebble by themselves. The log has all, and a gap in its sequence numbers shows what it lacks, such as ingested tables. |
| Where does that wait? | In memory: 64 MiB, or an hour. | On the server's disk. | An absent follower must cost nothing. The price is a new base after a restart: 140 bytes a message a side. |
| Which side? | Both, always, in turn. | One, and the other when needed. | A failover then needs no base, and being apart is no special case. It costs about 150 bytes more a delivery. |
| Bodies | By id, in packs of up to 16 MiB. | An object each. | 220 million requests. |
| Who checks a body? | The follower, against its id. | The server's CRC alone. | A wrong body would never be replaced, and an intruder could plant one. |
| The follower's state | None: headers and catalogs are not encrypted, and the index is in memory, at 28 bytes a body. | A database on its disk. | That can be lost, or be ahead of the target. The cost is 6 GB at 220 million messages, and that half of each body's hash is in clear. |
| A pack that is mostly dead | Its live bodies are fetched from the pair again. | Rewriting it. | The follower has no private key. **Erased mail stays in a pack that is over half live.** |
| Long chains | A new base when the changes outweigh it, or after half of `--keep`. Every 64th point repeats the 63 before it, if they are small. | A base each night. | On a quiet pair that would be most of what is sent. |
| Two followers on a bucket | The later one's note makes the earlier stop. | A conditional write. | Not every server of S3 has those. |
| Multipart uploads | None. | | The largest object is a pack and one message, under S3's 5 GB. |
| An object that was overwritten, or marked deleted | We read each name's oldest version. | The current one. | A lock protects a version, and not a name. |
| Whose clock? | The follower's. History ages only as points are added. | The pair's. | An intruder could set it ahead, and have all pruned. |

## Measurements
`twinlab bench old --stores old --months 6 --rows offsite`: 500 deliveries a second for 30 s, with the follower 70 ms from the pair, and writing to a folder.
The large store has 30,000 messages of 67 kB and gets mail of 32 KiB. The tiny one has 500,000 of 330 bytes, and gets mail of 2 KiB, or in its first run 32 KiB.
Both sides, the follower and the lab shared three cores of a machine with a load of 35 to 70. **So only the bytes are exact.** All runs are here; the last of each is today's code.

| | large | tiny | must |
| --- | --- | --- | --- |
| the side that is further behind, at worst, s | 10.8; 11.0; 12.3 | 11.3; 10.3; 12.0 | 60 |
| bytes from the pair, over the new mail's stored size | 1.02 in each | 1.02; 1.21; 1.24 | 1.5 |
| the pair's CPU s, without and with | 45, 42; 47, 43; 48, 47 | 49, 49; 46, 45; 45, 42 | 15% more |
| ack p99, ms, without and with | **19, 34; 17, 28; 26, 46** | **35, 76; 21, 49**; 24, 28 | 15% more |
| a side's memory, MiB, without and with | 146, 218; 132, 234; 146, 210 | 241, 421; 232, 391; 228, 391 | |
| a restore, over a local copy of the target | 1.17 | **2.7; 5.5; 6.3** | 1.5 |
| both bases after a restart, MiB | 12 | 134 | |

- **Ack p99 misses its must with large mail**, on these cores. At first a round was a burst: both sides at the same instant, 8 MiB of log folded at once, and 5,000 bodies read flat out.
  Now the sides take turns, the log is folded by the MiB (1.21 became 1.24), and a round's bodies are spread over a fifth of the interval. That helped with small mail, in one run, and not with large. Why is not traced.
  In the last two large runs the follower had the lowest priority and wrote to memory, which changed nothing.
- **A restore of tiny mail misses its must** against a disk of 1 GB/s: it builds the body index, and takes 5.5 µs a message on three cores. That is 160 MiB/s, so it would keep up with a line of 1 Gbit/s.
- **Not measured:** 10 million messages, the follower's memory, a bucket's speed, and a long way between follower and bucket. Nothing has run against Amazon's S3, with narrow rights, or under systemd.

## A second look at the two misses
**A restore of tiny mail** spent over a third of its time on the body index: Pebble's log and memtable, a flush, and a compaction. And it unpacked each part of the base twice.
`body.Loader` now sorts half a million entries at a time, and hands Pebble whole tables. It tests no record again, as its pack has just been compared with its hash. The parts are unpacked once. These were measured only together.

| 500,000 messages, 291 MiB, three shared cores | CPU s | time, s |
| --- | --- | --- |
| before | 6.7; 6.7; 6.2; 6.9; 7.0 | 3.3; 3.4; 3.0; 4.8; 4.2 |
| now | 3.6; 3.1; 4.0; 4.0 | 2.1; 1.7; 2.0; 1.9 |

That is about half, and **still misses the must** against a local disk. Two fifths of the rest is Pebble's writing of tables. To save that, the target would have to hold tables, and the pair would have to make them.

**Ack p99** was traced with samples of all three cores, in steps of 20 ms, with the data in memory: `--messages 20000 --large 2000 --mailboxes 200 --months 3`, and mail of 32 KiB. The cores were half idle, and were all busy at three kinds of moment:
- Pebble's flushes, which come without a follower too.
- The start of a round's bodies, in one of the two rounds sampled: a side cleared memory for 30 ms, on all cores at once. Its eight readers each take a fresh huge page, so a usual round now has one reader. The next trace showed no such moment.
- The follower's checking of a pack, which takes a whole core for 60 ms. **That is the benchmark's doing:** a real follower has its own machine.

| one run each | ack p99, ms, without and with | a side's memory, MiB |
| --- | --- | --- |
| before | 8.5, 12.9 | 142, 202 |
| one reader | 8.3, 12.3 | 140, 187 |
| and the follower runs only on idle cores (`chrt --idle`) | 11.5, 11.8 | 143, 193 |

The last run meets the must, but its figure without a follower is the worst of the three, so it proves little. The first two were sampled only while followed, which counts against them. A follower on its own cores has yet to be measured.

## What we guessed wrong
- The watchdog for a silent side was reset only by an answer's files. A large record of changes on a slow line would have been cut off for ever.
- A target that is emptied under a running follower went unnoticed until the next tidying, 21 hours later, while status said that all was well. Each round now looks for the follower's own note.
  Single objects that vanish still wait for that tidying, or a `--check`.
- The list of keys that belong to one disk (`body.IsLocal`) was out of date before it was first run. A key that is left off it is copied, which is the safer mistake.
