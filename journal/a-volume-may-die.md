# A volume may die

## The problem
A host of 200 TB has a dozen disks or more, and one of them fails every few years. Until now that took a person: the start was refused until `twinbox volume accept`, and a failed sync stopped the server.
A volume that went while the server ran had all its bodies marked as damaged at once, so a side that was alone hid them, though the disk might only be unmounted.
They were then fetched in the order of their hashes: 25 MB/s from a disk of 150, or 111 hours for 10 TB.

## The rule
A dead disk and an unmounted one look alike, so a missing volume is first only away. [`Absence.Fate`](../internal/storage/volume/fate.go) is the one rule by which it dies:
it has been missing for 15 minutes, the peer is linked and current, and another volume takes mail. Nor does it die [while the peer is being rebuilt](bugs/VT5-a-volume-dies-beside-a-peer-that-is-being-rebuilt.md).

| | while it is missing | once it is dead |
| --- | --- | --- |
| a FETCH | from the peer, and not stored; without the peer, "try later" | fetched and stored; without the peer, hidden |
| what the rules of merging are told | the body is here | it is not |
| the peer asks for a body | it waits | "absent", so what both lack is lost |
| safe, retirement, a former machine's receipt | no | once all has crossed |
| deleted mail gives way; an erasure ends | no; no | after the refill; yes |
| it is mounted again | its files count again | lost mail is copied from it, and then it is emptied |

**Without the peer it never dies.** It may have the only copy, and nothing is gained. The price is that a client's sync stops at the first such message until either is back, or the operator accepts the loss.
**Time is the server's own,** added up in the roster. The time of day could jump, and a count from each start would never end on a host that keeps rebooting.
**If both sides lose one,** [neither dies](away-is-not-gone.md). At first both did, as to wait leaves all the rest on one disk.
**What a stand-in has is stored again at once,** as the peer may lack it ([VT1](bugs/VT1-a-stand-in-had-what-a-volume-lost.md)). **On a host, cold mail goes only to a cold volume** ([VT3](bugs/VT3-a-dead-cold-volume-filled-a-hosts-fast-disk.md)).
**While any volume is missing the refill waits,** as no location names a volume, and a start can't tell whose files it lacks. That costs a second failure 15 minutes.
**With damaged, old or new metadata a start still needs every volume.** The index would not know its files, and they would come back as garbage.

## Telling a volume from a file
The first to miss a volume is often a client, and one read that counted as damage would cost a UID. So all calls to a volume pass [a gate](../internal/storage/segment/gate.go).
After a failure it reads the label past the cache. If that fails too, the error is `ErrAway`, which nobody takes for damage.

| for a volume that hangs | |
| --- | --- |
| Leave the link, as before. | Safe, but for good: a thread that is stuck in the kernel keeps the process, and its locks, from ending. |
| Mark it, and restart. | The same thread stops that. |
| Teach the ring's flush, the streams, collection and the scrub to give up. | Each holds a different lock. |
| **Give up any call after a minute.** | Chosen. A call runs on a goroutine and a copy of its buffer, as it may still write there long after. |

The copy is in huge pages, or a long request would be split. Servers without `volumes` have no gate. For that minute a side may leave the link, as before, and its peer serves.

A failed sync on a volume now ends only that file. The ring's records stay in memory until they are synced, not just written, so they can go to another segment.

## The refill
| what to fetch | |
| --- | --- |
| The list of losses, as before. | Three writes for each of 55 million bodies, a list that is read whole every minute, and summaries thrown away. |
| **The lines of the segments that are nowhere.** | Chosen. They are there already, and each new copy deletes its own. |

| in which order | |
| --- | --- |
| Ours, a few thousand at a time. | Good only while both sides' files are alike, which collection, the mover and rebuilds undo. It is kept for the rest, for small losses and for a 1.2.0 peer. |
| **The peer offers everything, and we take what we lack.** | Chosen: it is the rebuild's stream. It costs 32 bytes and a lookup for each body that we still have. |

The refill stops before the other volumes are full. Old mail on one disk is better than all new mail on one.

`twinlab bench disks --rows refill`, on [the modelled disk](slow-disks.md), beside ten deliveries and five fetches a second. The clock includes the server's start.

| stored | MB/s | FETCH p99, ms |
| --- | --- | --- |
| 2.1 GB | 115; 118; 117 | 45; 48; 40 |
| 1.6 GB, with `--cold` | 115; 118; 117 | 39; 53; 26 |
| 0.26 GB | 77 | |

**That misses the 120 that was asked for.** About 1.3 s is fixed, so each further byte comes at 125. Both disks are busy nine tenths of the time, and make 24 seeks a second, which cost an eighth of it.
A first version polled for the link once a second, and looked for its own end a second late: 89 MB/s for 0.76 GB, and 108 without those, in one run each. The mover wrote longer packs by then, too.

## A dead volume that returns
It stays in the roster, and in the other volumes' labels, which outlast the metadata. Its files never count as segments again, so no scan can find erased mail there.
Only wanted bodies are copied from it. It is emptied once the pair is safe and nothing is lost, so that erased mail does not lie on a mounted disk for good, and then takes mail as a new volume.

`volume accept` stays, for lost metadata and for a new disk. In a container a bare mount point looks just like a new disk, and would fill the host's root.

## What we got wrong
- The gate asked after every error, and Pebble's `Prefetch` returns errno 0 as one. Each FETCH paid a second seek: 1.35 requests a message for mbsync, and 0.26 to 0.44 without.
- The watch for hung metadata lay beneath the gate, so a label's read that had been given up kept the side off the link.

## Left
- A peer that is being rebuilt counts as current once it has the records. A volume that is away for that long dies, and its mail is hidden until it is mounted again.
- If the peer's files mix what we lack with what we have, it reads both, or seeks. Only the loss of a side's one volume has been timed.
- A disk that fails only some reads is repaired body by body, and one that only refuses writes stays `unwritable`.
- A disk that keeps dying and returning is taken back each time.
- The simulator has no volumes. The rule changes no message between the sides but one call, and is tested by stories.
