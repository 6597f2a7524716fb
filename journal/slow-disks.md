# Slow disks

## The problem
Spinning disks halve the price of a large pair. A review of 43dbbf6a held loop devices to 200 requests a second, and found a rebuild at 61 MB/s of 150, and a FETCH's p99 at 1 to 2 s beside `verify`.
Background work read 512 KiB at a time from up to 32 places at once, a body was read 64 KiB at a time, and a first listing read every body. The ring added a sync of the volume every 100 ms, for each of the twenty servers that may share it.

## The measure
A throttle adds no delay below its rate, and knows nothing of seeks. So `twinlab bench disks` serves a loop device's image through FUSE, at the pace of one head ([platter](../internal/lab/platter/head.go)), with real ext4 on it.
It moves 150 MB/s. A request that doesn't go on from the last costs 5 ms more, and at most 200 begin in a second. It has no cache, so it is harder than a real disk on a read that repeats the last one's page. **No real spinning disk has been tried.**

Mail averages 180 KB. Beside all background work there are ten deliveries and five FETCHes of old mail a second. A rate is the stored bytes over the whole command, start included, and every mailbox is then checked with the sides apart.

**The roofline.** Each FETCH takes the head away and back, 11 ms, so the clients leave 94% of the time, and the deliveries 92%: **138 MB/s**. A seek for each stretch of 32 MiB leaves 135. So 140 can't be had beside this load.

## Where it stands
The machine was busy, and the whole pair with its disks had four cores. *Before* is one run of 12,000 messages. *After* has every run of the last code, of 14,000 or 16,000; the seed's slowest had three files at once, and a build beside it.

| | before, MB/s | after | FETCH p99 before, ms | after |
| --- | --- | --- | --- | --- |
| seed | 67 | 118; 123; 124 | 316 | 80; 63; 42 |
| rebuild | 48 | **119**; 120 | 481 | 29; 67 |
| `verify` | 52 | 122; 125; 127 | 2,361 | 47; 28; 31 |
| [a lost volume](a-volume-may-die.md) | 19 | **116** | 121 | 62 |
| collection, a little earlier | | | 843 | 33 |

| requests for each message | before | after |
| --- | --- | --- |
| mbsync, of an account that was not repacked | 3.3 | 1.05 to 1.11 |
| a first listing, also after a seed or a rebuild | 2.8 | 0 |
| a flag change | 0 | 0 |
| a delivery: writes; seeks | 2.75; 1.8 | 0.41; 0.10 |

Those rows may show one read in all, which comes with any work or none: the server looks at its volume's label. A start and an end take about a second of each rebuild, in which the disk was 93% busy.

**A fast disk pays nothing that we could measure.** In turn, 3055fe0e and a660afda: `steady` 2,380, 2,271 and 2,585 a second against 2,383, 2,497 and 2,755; a rebuild of 20,000 messages 1.38, 1.43 and 1.41 s against 1.38, 1.59 and 1.45.

## The scheduler
What matters is that the head stays in one place, and not how large a request is. A client that waits behind a request of 8 MiB waits 56 ms, and two would be needed to keep the disk busy.
So background work takes *turns* of one *stretch*, up to 32 MiB, in pieces of 1 MiB of which two are under way. A client waits for those two, 14 ms, and no further piece begins while it is served.
Clients that never let go leave four pieces after each 80 ms, as two copies of the mail can't wait for ever.

| question | choice | what lost, and why |
| --- | --- | --- |
| Which disks seek? | Those that the kernel calls rotational or doesn't know, and on which ten synchronous writes of one page each take over 3 ms. Eight stretches in a row at 600 MB/s take that back. | The kernel's word alone: the test machine's virtual SSD says rotational. A setting: the default would be wrong for somebody. One way for all disks: a fast one needs a deep queue. |
| How do a host's servers queue? | Read locks on the top folder of the file system, at the byte whose offset is the time. It needs no shared folder, no right to write, and no cleaning up. A lock counts for 5 s, so a frozen server costs the others that once. | `flock` is not fair, and a frozen holder keeps it. Shared memory must be writable by every server's user, and one that truncates it kills the rest. |
| Who holds the long buffers? | Each reader has its own bound, 64 MiB for each such disk. | One pool for a disk: a stalled upload would stop a rebuild, and a seed's two ends could each hold all of theirs for different files. |
| A large record, or collection? | A turn reads it into the page cache, and the old code finds it there. | A second way to check and to copy. |
| The seed? | Four files at once for each disk, not twelve or more. Files share a sync every 4 s, and keep their last page's zeros. | A sync and a truncation for each file, which are some five seeks. |
| The ring? | It is settled after 5 s or 16 MiB. Twenty servers then take 8% of a disk, by arithmetic, where they would have wanted four disks. | The price: for those seconds a body is only on the metadata's disk, and on the peer or the stand-in. |

What each part gains by itself, from one run with only that part taken out:

| without | row | MB/s, with; without | FETCH p99, ms |
| --- | --- | --- | --- |
| the ring's patience | `verify` | 127; 111 | 31; 25 |
| stretches of 32 MiB, but of 8 | `verify` | 127; 118 | 31; 28 |
| the order of pieces | `verify` | 127; 122 | 31; 31 |
| waiting for clients | `verify` | 127; 126 | 31; 32 |
| a seed's shared syncs | seed | 123; 117 | 63; 28 |
| the host's queue | `verify --shared`, two servers together | 113; 92 | 36; 49 |

So at five FETCHes a second it is the short queue that serves clients, and not the waiting. That is for clients that make many requests in a row, which this load doesn't have. More than two servers on a disk have not been measured.

## A client's reads
A body is ordered from the kernel a megabyte at a time, so nearly all take one request. A client that reads three neighbours in a row, as in an account that was repacked, gets 4 MiB ahead.
Listings and searches no longer queue 32 reads ahead on such a disk, as everybody else waited behind those.

## Summaries
A server with a disk that seeks gives every body a *digest*: all seven kinds of summary, under its hash. A body arrives before any folder is known, in a rebuild long before, so they can't lie by folder as [the others](summaries-ahead.md) do.
A listing finds them by one lookup each on the SSD, and the folders that are listed get their own copies as before.

The ack's path only copies the record into a bounded queue. What overflows, is lost in a crash, or is older than the disk, a sweep finds by the index and reads in the order of the disk, for a third of the time. A segment that is done gets a mark.
A seed keeps the survivor's digests. Servers on fast disks make none, as there the first listing was never the problem.

## What failed, and what we guessed wrong
- **Two goroutines that start together run in the wrong order**, and that cost two seeks after each client. The second piece now waits 2 ms.
- **A flush wrote each span's last page twice**, which on a platter is a whole turn.
- **Room that was made ahead passed for mail.** One run showed 132 MB/s that were 123. The benchmark now counts up to a file's first hole.
- **A large delivery waited for a turn,** 0.7 s, as the peer's urgent pull shared its code with the backlog's.
- **Pebble's `Prefetch` returns an error when it succeeds.** The gate of a volume then read its label, a second seek for every message.
- **Every start read the last page of every segment,** 20 s in, which showed only in longer runs. For 10 TB that is 160,000 seeks.
- **Files that grow by quarters lie in pieces.** A server whose last segment filled now takes the next one's room at once. What is left over is [cut off when it is sealed](bugs/SL1-a-sealed-segment-kept-its-spare-room.md).

## What is left
- The seeks that remain are the clients' (10 a second), a young store's small segments and large messages' own files (about 7), and the joins of runs.
- A message over 2 MiB is synced on its volume before the ack, on both sides in turn. That was taken for the acks' p99 of up to 0.2 s, but [a trace](checks/slow-disks-and-parity-read.md) doesn't bear it out.
- Two file systems on one spindle don't share turns, nor do containers that see only their own folders.
- Building a search index counts as a client, and so can slow a seed to a quarter.
- The window of a rebuild grows with the survivor's disks, but several such disks on one side have not been measured. Nor have tiny messages, for which the digests would fall behind.
