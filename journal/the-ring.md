# The ring

A delivery waited for four syncs in a row: on each side its body beside Pebble's log, and the log again to say that both had ended ([D71](bugs/D71-a-lost-body-passed-for-a-torn-one.md)).
The slower of two disks set the pace. Now one file beside the metadata, the *ring*, takes new bodies and their commits in one write and one sync.

## The design
**The ring is a redo log for two kinds of file: segments, and Pebble's log.** Both are written behind it. A start puts back what they lack, and then goes on as it always has.

### Frames
A frame begins on a page of 4 KiB and is padded to one, so no write touches an acknowledged page. It is a row of *pieces*, each of which can be found and checked without the others:

    salt (8), frame (8), settled (8), file (8), offset (8), length (4), seam (4), kind (1), index in the frame (3), two checksums (8), bytes

- The *salt* is random, and is in the ring's name. A start finds pieces by searching for it, so damage costs only the piece that it touches, and mail can't forge one.
- A frame has a piece for each body, and ends with one of Pebble's log. It is whole if that one and as many others as its index says are sound.
- The *seam* is a checksum of the 32 bytes before that offset in that file. A piece goes back only where its seam fits. So an older volume, another store's log or a log that was cut short is never patched into something that looks whole.
- *settled* is the last frame that both files are known to hold durably. A start passes over those.

### Invariants
1. A body is in its commit's frame or an earlier one. Large and bulk bodies are synced first, as before.
2. No byte reaches Pebble's log before the bodies ahead of it are durable: the log's bytes wait in memory for their frame. So no crash leaves a commit without its body, and a start cuts no log.
3. A frame's room is used again only once the segments and the log have been synced behind it.
4. A log is synced itself before it is closed, and Pebble flushes only closed logs. So no table or manifest is ahead of the ring, with no hook. An ingest and a destruction wait for a ticket, as before.
5. A sync with no new body needs no frame, and is mostly a plain sync of the log. So a ring that a hung volume has filled holds up no deletion, and no huge batch need fit.

### A damaged last frame
[Its parity](the-rings-parity.md) mends most damage. Beyond that, one disk can't always tell a torn last frame from a damaged one. Its sound bodies are put back either way. Its commits are dropped, which leaves the disk at the position before.
That is quiet only if nobody knows of the later position, and each answer leaves somebody who does. The checks are those that already guard the end of Pebble's log:

| the answer rested on | who knows | what follows |
| --- | --- | --- |
| this side alone | the outbox, whose frame follows ours | `checkEnd`: the metadata is recovered. A body that is gone is listed as lost, and fetched. |
| a stand-in too | its stream, and the outbox | the same; or `HearLodged` finds the disk old |
| the peer | the peer, which was sent the position and has the change | the disk is old, and is rebuilt |

So there is no hidden state, no new question to the peer, and no tombstone. The price is a rebuild where a fetch would do, if the power fails within a tenth of a second of a frame *and* that frame then rots.
A sector that can't be read is never taken for torn ([RN5](bugs/RN5-a-bad-sector-in-the-ring-passed-for-a-torn-write.md)). If only the peer knows, and the side serves before it has met that, it lacks that frame until they meet. Its record names the position, so it is then rebuilt, and not refused as a snapshot ([RN6](bugs/RN6-changed-bytes-in-a-last-frame-pass-for-a-torn-write.md), partly fixed).
A frame with a successor has ended: its commits stay, and the start lists a bad body, so that it is fetched at once. A segment that is damaged or deleted after the last sync (D71) now loses nothing at all.

### The rest
| | |
| --- | --- |
| reuse | Every 100 ms, or 4 MiB ([5 s or 16 MiB on a disk that seeks](slow-disks.md)), the segments are written and synced, and the log. Frames say where they belong, so a new one takes the lowest free pages. |
| size | Nothing is set aside. The file grows with the load, to about 32 MiB, at which new bodies wait. It is replaced by an empty one when the side is idle, and a clean stop leaves none. |
| reading | A body that is not yet in its segment is read from memory. An import's read-back writes it out first. |
| sectors | A frame is whole pages of 4 KiB. A disk with larger sectors is written through the cache, and a power cut may tear a neighbour, as in any log. |
| a full volume | A body's room is allocated before it is accepted. If a write behind fails all the same, the bodies stay in memory and in the ring, and go to another segment within a second. Until then new bodies are written and synced by themselves, so that they can be refused. |
| a full metadata disk; Btrfs, ZFS | If a frame finds no room, that sync writes the segments and then the log. The ring never counts on overwriting in place. |
| a hung volume | Status and the link see it as before. Mail goes on until the ring is full. |
| a segment that is gone or older at the start | Its bodies are *strays*: they are stored anew, and the ring stays until they are. Making the file again could replace a better one on a volume that is only away. |
| erasure | A scour replaces the ring. |
| backups, the off-site copy, salvage | Sealing a segment writes it out. They read the files, which are whole once the ring has been put back, in every format. |
| format 6 | No key changes. Its first start still drops what a power cut tore. |
| slips | A slip is a body and one small key, in one frame. Both reach their files like any other, so nothing has to be carried forward. |

### Why Pebble keeps its log
A review of 43dbbf6a proposed frames of batches, with Pebble's log turned off. Its trial, whose figures we aim for, kept that log.

- Without it, a frame's room is free only after a *flush*. Bodies are some twenty times their commits, so even 128 MiB would flush a tenth of a memtable at a time.
- A hung volume or a full disk would then stop the one journal, and deletions with it.
- The reader of Pebble's log can't go: damaged folders and backups of formats 4 to 6 need it.
- It costs one buffered write for each sync, 2% of a server's CPU.

So the spare logs stay, and of the old way only [the first start after an upgrade](../internal/storage/migrate/torn.go).

## What it gains by itself
`twinlab bench steady --mailboxes 500 --duration 4s`. Both sides and the lab had four cores of a busy machine, where runs in turn differed by up to 2x.
So each pair of figures is of two runs at the same moment, on those same cores. There are three of each. *Before* is the ring's parent commit.

| | | against | its figures | the ring's | ratio |
| --- | --- | --- | --- | --- | --- |
| 2 connections | a second | before | 363; 301; 371 | 508; 427; 512 | 1.38 to 1.42 |
| | | 1.2.0 | 323; 356; 290 | 478; 507; 442 | 1.42 to 1.52 |
| | CPU ms a message | 1.2.0 | 3.63; 3.28; 3.31 | 2.68; 2.46; 2.48 | 0.75 |
| 64 connections, cores saturated | a second | 1.2.0 | 1,465; 1,565; 2,043 | 1,412; 1,468; 1,817 | **0.89 to 0.96** |
| | CPU ms a message | 1.2.0 | 1.19; 1.11; 0.83 | 1.08; 1.02; 0.82 | 0.91 to 0.98 |
| `--slow-syncs 10ms` | a second | 1.2.0 | 874; 882; 868 | 1,558; 1,616; 1,616 | 1.8 |
| | ack p50, ms | 1.2.0 | 82; 80; 80 | 42; 40; 40 | 0.5 |
| `--slow-volume 10ms` | a second | the ring's plain rate | 1,834; 2,023; 1,644 | 1,788; 1,900; 1,561 | 0.94 to 0.97 |
| `--alone` | a second | before | 2,759; 3,102; 3,070 | 3,179; 3,472; 3,415 | 1.11 to 1.15 |
| | | 1.2.0, with no stand-in | 4,702; 3,344; 3,906 | 3,879; 2,898; 3,179 | 0.81 to 0.87 |
| `--alone --slow-syncs 10ms` | ack p50, ms | before | 48; 47; 47 | 49; 48; 47 | 1 |
| | ack p99, ms | before | 87; 91; 89 | 108; 113; 110 | **1.2** |

With the cores to itself, the median on slow syncs was 37 to 39 ms, against 73 for 1.2.0. A lone side gains little, as its outbox already spared it the second sync.
Where the cores are the limit, the rate is only their share: in turn it was 3,480 against 3,296, and alone 5,251 against 8,192. The rate on 32 cores has not been measured.

**The distance left.** The floor is one sync, 10 ms. Two in a row take nearly four, as each first waits for the one that is running. [Slips](slips.md) have since put the two side by side.
In CPU, frames take 5% of a server, and adding bodies and their index entries 5%. Pebble's memtable takes 12%.

**The price.**
- The metadata's disk is written all live mail, and a side has up to 32 MiB more in memory.
- A new log of Pebble's takes two more syncs: the old one's own, and that of its first bytes, which have no seam. That is probably the worse p99 above.
- For a tenth of a second a body is on the metadata's disk and not on its volume. Losing that disk then takes both this side's record and its body, where it took only the record.

## Under faults
`twinlab chaos --faults power-cut` broke no promise on ext4 (12 cuts, 21,299 events), nor on XFS with `--flood 300` (10 cuts, 85,595 events; the lab's `mkfs` was changed by hand). Btrfs and ZFS were not cut.
A later run with full, slow and hung disks too (seed 673290697, 14 faults) lost nothing, but had one stale look on a side that lagged, with no restart near it. It was [new mail beside a silent peer](checks/the-election-and-the-waits-read.md#found), which the promise allows, and the history's judge didn't.
`TestAPowerCutAtEveryWriteOfARingsLife` does what it says. Of eight rules that we took out in turn, the store's tests noticed six. The other two now have tests.

## What failed, and what we guessed wrong
- **Waiting 2 ms after a slow sync**, for those whom it has just answered ([the patch](the-ring-lingering.patch)). Flat out the median rose from 37 and 38 ms to 43 and 49. At 500 a second it was level.
- **Several syncs at once** would take away the wait for the running one. Not built: `noteLastSilence`, and the outbox's count of frames, rest on each sync beginning after the last has ended.
- **Bodies as notes in Pebble's own log** would need no new file, but would flush for every 35 MiB of mail. Not built.
- **A slow volume seemed to cost a sixth.** That was the lab, which started a timer even for the syncs that it didn't slow.
- **Reading from memory fooled an import's read-back** (R12), and a start mended damage that stories had done on purpose. They now wait for the ring to empty.
- **A hung volume no longer stopped the metadata's syncs,** and those had been the sign of a hang. It has its own term now.
- **A `vfs.File` may change the bytes that it is given.** Only the race detector's build does, and there a frame got scrambled bytes.
