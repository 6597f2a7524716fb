# Shelves: records that a rebuild writes once

## The problem
A rebuild wrote its metadata 2 times over at a million messages, 4 times at four million, and 7 at ten million. We blamed the body index's random keys.
Counting the keys in every table that was written showed otherwise. At four million, an index key was written about 3 times, **and an account's record 3.6 times**, and those are the larger part.

- Live mail is scattered over all accounts, and accounts that are opened jump the queue. So nearly every ingested table overlapped something, began at level 0, and was rewritten at each level.
- Each ingest forced a flush, so a pile of 48 layers held only a million messages.
- Compactions were to wait for such a pile. But they waited again only once Pebble had nothing to do, which after the first pile was never.

## The design
An account that takes a snapshot moves, whole, to a range of keys that has never been used: [a shelf](../internal/storage/store/shelf.go). That overlaps nothing, so its tables go into the last level with no flush.
One ordinary commit then points the account there, deletes its old keys, and adds its references. A crash in between leaves a shelf that a key marks as unfinished, and the start empties it.

Keys that were never written before need no sequence number in a recovery. So the stamps, the log's notes and their replay ([S50](bugs/S50-ingested-tables-without-the-manifest.md)) are gone.
A salvage finds shelves by walking them too, as one damaged table can hold thousands of pointers.

Compactions now go by the pile's real depth: they begin at 48 layers, and wait again below 16.

| instead | why not |
| --- | --- |
| Span policies alone | Tried: 3.8 times at four million, against 4.0. Kept, as they keep the shelves' tables apart. |
| Ingest with an excise | It takes one span, and a convoy's accounts are not contiguous. A recovery without the manifest would bring excised keys back. |
| Much deeper piles | Lookups through 48 layers already cost about as much as the compactions that are left. |

## Each change's gain
`bench old --stores old --rows rebuild --uneven --large 100000 --deep 20 --live 100 --mean 2048 --share`. Both sides and the lab shared four cores of a machine with a load of about 40, and the new side was on a shared disk.
Each figure is one run, **with the read-back left out**. CPU seconds for one build varied by a quarter, so trust the bytes. The later builds have some changes to the bodies' stream too.

| four million | written, over its size | CPU s | of that, compactions |
| --- | --- | --- | --- |
| before | 4.16 | 217 | 36 |
| shelves, with no piles | 3.50 | 216 | |
| and piles by depth | 2.32 | 209 | 12 |

| | written | safe, s | CPU µs a message | new side's memory, MiB | ack p99, ms: sound side; new side |
| --- | --- | --- | --- | --- | --- |
| ten million: 294e0dbc | 7.04 | 196 | 63 | 1,187 | 226; 2,628 |
| shelves and piles | about 3.3, from Pebble's events | 142 | 50 | 1,109 | 253; 625 |
| and shared ingests, a sharper filter, longer pages in the scan | **2.14** | 107 | 37 | 1,046 | 243; 359 |
| one million: 294e0dbc | 2.05; 2.06 | 13.5; 13.3 | 46; 44 | 645; 678 | 124; 315, and 113; 346 |
| now | 1.70; 1.63 | 11.8; 11.2 | 39; 39 | 722; 765 | **252; 484, and 233; 464** |

Acks are slower at a million, and the slowest open of an account of 10,000 took 3.0 s at ten million, against 1.7. Neither is traced. A convoy's references now go through the log in one commit, which others wait behind.
The last pile is compacted after the clock has stopped, as it was before. One further run at a million, with every message read back, was right and wrote 1.76 times.

**A wrong guess.** Every commit waits while an ingest syncs the manifest, so at first small snapshots went through the log whenever ingests had been busy. At ten million that was 43% of the records.
Tables that wait now share the next ingest instead. That was not timed on a disk with slow syncs.

## The cost
- **Many tables:** 3,000 for ten million messages, and by arithmetic 14,000 or more for 220 million, of which 1,000 are open at a time. With 15,000 tiny ones on busy cores, opening the store took 1.1 s,
  loading an account 70 µs, and an idle store no more CPU. A recovery without the manifest would have run out of descriptors, so it now opens each table only while it needs that.
- **One more lookup** when an account is loaded, in a store that has any shelf.

## What is left
The floor is 1. Records are now at it, and make 0.5 of the 2.14. The rest is the body index: 0.6 in the log, 0.5 in flushes and 0.5 in compactions. The last still grows with the store. [New bodies](new-bodies.md) says what would end that.
