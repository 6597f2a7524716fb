# The ring

A delivery waited for four syncs in a row: on each side its body beside Pebble's log, and the log again to say that both had ended ([D71](bugs/D71-a-lost-body-passed-for-a-torn-one.md)).
The slower of two disks set the pace. Now one file beside the metadata, the *ring*, takes new bodies and their commits in one write and one sync.

## The design
**The ring is a redo log for two kinds of file: segments, and Pebble's log.** Both are written behind it. A start puts back what they lack, and then goes on as it always has.

### Frames
A frame begins on a page of 4 KiB and is padded to one, so no write touches an acknowledged page. It is a row of *pieces*, each of which can be found and checked without the others:

    salt (8), frame (8), settled (8), file (8), offset (8), length (4), seam (4), kind (1), index in the frame (3), checksum (4), bytes

- The *salt* is random, and is in the ring's name. A start finds pieces by searching for it, so damage costs only the piece that it touches, and mail can't forge one.
- A frame has a piece for each body, and ends with one of Pebble's log. It is whole if that one and as many others as its index says are sound.
- The *seam* is a checksum of the 32 bytes before that offset in that file. A piece goes back only where its seam fits. So an older volume, another store's log or a log that was cut short is never patched into something that looks whole.
- *settled* is the last frame that both files are known to hold durably. A start passes over those.

### Invariants
1. A body is in its commit's frame or an earlier one. Large and bulk bodies are synced first, as before.
2. No byte reaches Pebble's log before the bodies ahead of it are durable: the log's bytes wait in memory for their frame. So no crash leaves a commit without its body, and a start cuts no log.
3. A frame's room is used again only once the segments and the log have been synced behind it.
4. A log is synced itself before it is closed, and Pebble flushes only closed logs. So no table or manifest is ahead of the ring, with no hook. An ingest and a destruction wait for a ticket, as before.
5. A sync with no new body is a plain sync of the log. So a ring that a hung volume has filled holds up no deletion, and no huge batch need fit.

### A damaged last frame
One disk can't tell a torn last frame from a damaged one. Its sound bodies are put back either way. Its commits are dropped, which leaves the disk at the position before.
That is quiet only if nobody knows of the later position, and each answer leaves somebody who does. The checks are those that already guard the end of Pebble's log:

| the answer rested on | who knows | what follows |
| --- | --- | --- |
| this side alone | the outbox, whose frame follows ours | `checkEnd`: the metadata is recovered. A body that is gone is listed as lost, and fetched. |
| a stand-in too | its stream, and the outbox | the same; or `HearLodged` finds the disk old |
| the peer | the peer, which was sent the position and has the change | the disk is old, and is rebuilt |

So there is no hidden state, no new question to the peer, and no tombstone. The price is a rebuild where a fetch would do, if the power fails within a tenth of a second of a frame *and* that frame then rots.
A frame with a successor has ended: its commits stay, and a bad body is like any other. A segment that is damaged or deleted after the last sync (D71) now loses nothing at all.

### The rest
| | |
| --- | --- |
| reuse | Every 100 ms, or 4 MiB, the segments are written and synced, and the log. Frames say where they belong, so a new one takes the lowest free pages. |
| size | Nothing is set aside. The file grows with the load, to about 32 MiB, at which new bodies wait. It is replaced by an empty one when the side is idle, and a clean stop leaves none. |
| reading | A body that is not yet in its segment is read from memory. |
| a full volume | A body's room is allocated before it is accepted. If a write behind fails all the same, the bodies stay in memory and in the ring, it is tried again, and new bodies are written and synced by themselves, so that they can be refused. |
| a full metadata disk; Btrfs, ZFS | If a frame finds no room, that sync writes the segments and then the log. The ring never counts on overwriting in place. |
| a hung volume | Status and the link see it as before. Mail goes on until the ring is full. |
| a segment that is gone at the start | It is made again if the ring has it from its first byte. Otherwise its bodies are stored anew, and the ring stays until they are. |
| erasure | A scour replaces the ring. |
| backups, the off-site copy, salvage | Sealing a segment writes it out. They read the files, which are whole once the ring has been put back, in every format. |
| format 6 | No key changes. Its first start still drops what a power cut tore. |
| slips | A slip is a body and one small key, in one frame. Both reach their files like any other, so nothing has to be carried forward. |

### Why Pebble keeps its log
A review of 43dbbf6a proposed frames of batches, with Pebble's log turned off. Its trial, whose figures we aim for, kept that log.

- Without it, a frame's room is free only after a *flush*. Bodies are some twenty times their commits, so even 128 MiB would flush a tenth of a memtable at a time.
- A hung volume or a full disk would then stop the one journal, and deletions with it.
- The reader of Pebble's log can't go: damaged folders and backups of formats 4 to 6 need it.
- It costs one buffered write for each sync.
