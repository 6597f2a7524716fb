# Seeds: copy first, join last

## The problem
A new machine could only get its mail as a member of the pair. So one that died half-way had cost a jump in UIDs, the old side could no longer simply return, and a planned move meant hours on one disk.
A review of 43dbbf6a played the alternative by hand: with the survivor's files of mail copied and indexed first, 0.4 MB crossed in the rebuild instead of 18.5. But the index had to be made by reading every message, and that raised a false "mail may be missing".

The number is the time until two copies, over a plain copy's: at most 1.5, and 1.15 if we can. 10 TB in four hours is 700 MB/s. Live acks on the survivor should stay under 100 ms at p99.

## The roofline
Each byte is read once, encrypted, copied through the kernel, decrypted, checksummed and written. On the test machine (a virtual one; its disk, which both ends shared, reads 2.1 GB/s and writes 2.4):

| | for each GB | at 700 MB/s |
| --- | --- | --- |
| AES-GCM, at either end | 0.3 s | 0.2 cores |
| the survivor in all, measured | 0.75 to 1.0 s | 0.5 to 0.7 cores |
| the seed in all, measured | 1.1 s | 0.8 cores |
| under way at 20 ms; at 80 ms | | 14 MB; 56 MB, and Linux gives one connection 2 to 4 |

With two cores for each end, over loopback, a seed of 3.3 GB ran at 1.1 GB/s, which is about what that one disk can read and write at once. So the line is the limit up to some 9 Gbit/s.
Beyond the mail, the records cross twice: as the checkpoint, and in the rebuild. They are about 280 and 200 bytes a message, which is 2% of mail of 32 KB, and 40% of mail of 2 KB.

## Decisions
| question | choice | what lost, and why |
| --- | --- | --- |
| Which port? | The link's, as a third kind of visit. It has TLS and the pair's key already, and the link never hears of it. | The admin port, as a backup does. It listens on loopback by default, and to change that restarts the only side. |
| One stream, as a backup has? | 12 to 48 connections, by the round trip, each asking for one file at a time. | One carries 25 to 50 MB/s at 80 ms. Six were a little slower than sixteen even on loopback (4.3 s and 8.1, against 4.1 and 4.2). |
| Who checks the mail? | The seed, against the checkpoint that it already has, as the bytes go by: `body.CheckCopy`, which a backup runs on the server. That also covers the survivor's disk and memory. | A SHA-256 of each file proves only that a damaged file was copied well. |
| Pause collection, as a backup does? | No. A file that has gone makes the seed take another pass. | Hours in which no space comes back and no erasure ends, on a side with no peer. |
| How long is the checkpoint kept? | Until its files have crossed. The seed learns from its lines which files of mail to ask for. | For the whole pass, it pins up to a second copy of the metadata. |
| When do new records replace the old? | At once until one pass has ended, so that half a seed can be restored. After that, only with their mail. | Always at once: a whole seed would be broken for the length of each pass. |
| What does seating keep? | Entries and lines, written as whole tables on all cores, and no reference. Damaged and absent copies are left out, so the rebuild asks for them. 25,000 bodies took 60 ms. | Deleting the other keys in place leaves subjects in the tables, and a tombstone for each reference. |
| When does the seed go? | When the very data folder that it is of has rebuilt this one. Until then hard links keep it whole. | At seating, as first planned. If the survivor then dies in the rebuild, 10 TB of bodies have no records. If an empty peer turns up, they are collected. |

The records are kept by the backup's own code (`backup.Draft`): its progress file, its sharing of tables by stamp, and its restore.
A file that was open at the checkpoint may have bodies that only a later one names, so it is read again, locally, once. Nothing else is.

## Giving way
The survivor reads only through `Throttle.Send`, a megabyte at a time. Deliveries used to tell the throttle of themselves only on a link, so a lone survivor would never have paused.
The throttle costs up to a fifth on an idle disk (4.1 s and 4.2 with it, 2.9 and 3.4 without). Pieces of 512 KiB or 2 MiB made no difference that the noise let us see.

Two things that we had not expected to matter did:

| change, by itself | before | after |
| --- | --- | --- |
| The seed's writes go through a throttle too, 1 MiB each from huge pages. They were 4 MiB on each of 24 connections, at the disk that the survivor shared. | ack p99 398 ms; the seed took 6.8 s | 112 ms; 3.5 s |
| A window over all connections, steered by pings to a queue of 10 ms. Measured with real packets beside a live link: 200 Mbit/s, 20 ms, a buffer of 200 ms. | ack p50 193 ms, most 226; 189 Mbit/s | 37 ms, most 98; 181 Mbit/s |
| The same at 600 Mbit/s and 80 ms, which is about all that the lab's line can carry. An ack takes 80 ms at least. | p50 237 ms, most 814; 495 Mbit/s | 133 ms, most 284; 476 Mbit/s |

Each is one run, on a crowded machine. The lab's usual wire has no TCP windows and no queue to fill, so it showed nothing of the second.
The window is granted by the seed, because to read more slowly only fills the kernel's buffers, which hold megabytes for each connection. It costs each file one more round trip, and nothing measurable on loopback (2.7 to 3.1 s either way).
A seed that always gave way would never end beside traffic that doesn't, so it keeps half of its best rate.

A wrong guess: the first runs had a p99 of 1.2 s, and we suspected the checkpoint. The benchmark had started its clock inside the dead side's lease.

## Where it stands
`twinlab bench catchup --shape seed`, with both servers, the seed, the wire and the load on four cores of a crowded machine. The runs at 20 or 80 ms are all here, but for a first one whose figures were not kept. The first four rows are from before the two changes above, and the fifth from between them.

| mail, and line | copy | seed + rebuild | over the copy | a rebuild alone | ack p99: seed; its rebuild; a rebuild alone |
| --- | --- | --- | --- | --- | --- |
| 25,000 of 180 KB; 20 ms | 4.7 s | 6.8 + 2.8 | 2.04 | 5.6 | 398; 321; 94 ms |
| 100,000 of 32 KB; 20 ms, 2 Gbit/s | 9.2 | 9.8 + 2.6 | 1.35 | 10.7 | 82; 312; 129 |
| 25,000 of 180 KB; 80 ms, 2 Gbit/s | 13.2 | 14.4 + 3.4 | 1.35 | 16.1 | 118; 391; 157 |
| 300,000 of 2 KB; 20 ms, 1 Gbit/s | 3.2 | 4.4 + 2.7 | **2.25** | 5.2 | 37; 168; 134 |
| 25,000 of 180 KB; 20 ms | 4.3 | 3.5 + 1.2 | 1.10 | 6.6 | 112; 277; 138 |
| the same, as it is now | 3.6 | 4.5 + 1.7 | **1.76** | 6.2 | 67; 262; 130 |
| and again | 4.3 | 4.4 + 1.2 | 1.32 | 5.2 | 166; 297; 88 |
| 100,000 of 32 KB; 20 ms, 1 Gbit/s | 18.4 | 19.1 + 3.5 | 1.23 | 21.1 | 40; 302; 110 |
| 25,000 of 180 KB; 80 ms, 2 Gbit/s | 13.1 | 14.3 + 3.2 | 1.34 | 17.1 | 60; 432; 374 |

The seed alone is within a tenth of the copy on a capped line, but for tiny mail. The rest is the rebuild, of which a second or two is fixed: a start, a meeting, and the live mail since the checkpoint.
That vanishes in hours. What stays is the records, twice, so 10 TB of ordinary mail should come to about 1.05. That is reckoned, and not measured.

## Left
- Tiny mail misses the target, as the records cross twice. The rebuild could start from the seed's checkpoint as from an old disk of the other side, which needs new rules in the core.
- For a small store a plain rebuild is quicker. The seed is for what it doesn't risk.
- While the seated disk is rebuilt, some acks take about `peer.wait` and a round trip, which misses the 100 ms. We have not traced why they are slower than in a rebuild alone.
- A spinning disk now gets [longer reads, and fewer files at once](slow-disks.md).
- A seed is taken only from the other side, and not from the machine that it will replace.
