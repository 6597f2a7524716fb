# The stand-in's storage and service

A side that answers without its peer needs a second place for that change. This page is about the place: its files, its sealing, and the service on a third machine.
The target was that such an answer costs one round trip and one sync more than before, and that the third machine needs no trust and little care.

## The file
A stream is one file, with a checksummed frame for each batch. The note rides in the frame, so a batch is one write and one sync. Batches that are written during a sync share the next.

| | |
| --- | --- |
| The note in a file of its own | Not built: a second sync for each answer. |
| Two syncs of one file at a time | Not built. It would save a batch half a sync, but Linux tells only one caller that a write-back has failed. |
| Taking the first bad frame for the end | Wrong with several batches unsynced: a power cut may keep the third and lose the second. And damage would then silently cost all that follows. |

So each frame says how much of the file was durable when it was written. A hole below that is damage: the stream says so, and a read goes on behind it. A hole above it is a torn tail, which is wiped at the start,
or a later batch of the same size could bring the frames behind it back to life. After each sync a 44-byte mark is written at the end, and not synced, so that damage to the last batch shows too.
**What can't be told:** damage to the last batch if the power failed before that mark reached the disk, and a file that was cut short or rolled back. A writer that is alive notices those by the length.

### What a sync costs
One write and `fdatasync`, median of 400 in µs, the ways taken in turn. Two runs, on ext4 without a journal, on a virtual disk that others were using.

| | 300 B | 4 KiB | 32 KiB | 256 KiB |
| --- | --- | --- | --- | --- |
| Append | 350, 346 | 500, 510 | 545, 598 | 908, 945 |
| After `fallocate` | 296, 295 | 450, 461 | 509, 548 | 849, 890 |
| **256 KiB of zeros written ahead, when needed** | 303, 308 | 299, 316 | 352, 400 | 857, 971 |
| Over zeros that were written long before | 334, 340 | 359, 381 | 399, 444 | 635, 660 |
| The same with `O_DIRECT`, which is the disk's limit | 268, 284 | 288, 305 | 329, 374 | 602, 649 |

We guessed that `fallocate` would do, as it does for the outbox. It gains a tenth: the sync must still record that the blocks are now written. Zeros ahead come within 4 to 13% of the limit for small batches, with no spare files and no alignment.
For large ones they gain nothing, as all is written twice, so batches over 64 KiB get none.

`BenchmarkAppend`, in µs, three alternating runs on four busy cores:

| | sealed folder, 4 KiB | service, 200 B | service, 4 KiB | service, 64 KiB |
| --- | --- | --- | --- | --- |
| At first | 589, 469, 560 | 889, 685, 836 | 1,073, 900, 927 | 1,388, 1,568, 1,395 |
| With the zeros | 342, 319, 247 | 566, 814, 566 | 581, 814, 566 | 1,063, 1,051, 1,290 |
| And sending from the caller's goroutine, not through a queue | 338, 246, 194 | 501, 419, 316 | 611, 501, 391 | 1,077, 1,088, 829 |

The last change doesn't touch the folder, so that column shows the noise.

Deliveries of 32 KiB with the peer stopped, half of them for 5 of 200 accounts. The side, the service and the clients shared four cores and one disk, on a machine with a load of 50. Alternating runs of 3 s:

| | 1.2.0 | with the service |
| --- | --- | --- |
| One connection, median in ms | 5.0, 2.8, 2.9 | 4.8, 4.8, 4.1 |
| 32 connections, a second | 2,615, 3,541, 2,815 | 1,811, 1,824, 2,105 |

That is 0.52 to 0.75 of the rate, against a target of 0.7, and too noisy to say more. The service used a quarter of a core and nobody was short of CPU: the clients wait for one more sync of the same disk.

## Sealing
Each stream has a key that follows from its name and the pair's key. Entries are sealed with AES-256-GCM under their index. Nonces are random: a counter would repeat when a refused batch is followed by another at the same index.

A change of the pair's key in an outage took three tries.

| | |
| --- | --- |
| Begin a new stream under the new key | The peer is down, and may come back with either key. So while there are two, the head also has the stream's key under the old one. |
| Lodge all again, and have status say when the old key may go | **Lost all of the outage's mail** in a test on real processes, which dropped the old key within a second and then destroyed the machine. The sealer looked at the keys only once a second, and nothing had been lodged again. It also does nothing for the streams of a disk that is lost already. |
| **Leave the old key with the keeper, sealed under the new** | Kept. It is one small record, and any side that sees both keys writes it. The sealer now looks every 20 ms. |

A new stream is still begun, so that a thief of the old key can't read what comes after the rotation has ended and the sides have restarted.

## Who may connect
The configuration was to be an address and nothing more. But a side must know its stand-in, or anything at that address could confirm batches and throw them away.

| | |
| --- | --- |
| A key for the stand-in, copied to both sides | A second thing to copy, and again whenever that machine is replaced. |
| One secret for both ends | A stand-in could pass for a side at the pair's other stand-ins, and drop its streams. |
| **One line: the sides' public key, and a secret for the stand-in to prove** | Kept. Both follow from the pair's key, and not from its name, which changes when it joins a fleet. A stand-in can pose as another of the same pair, and no more. |

Sides stay connected, so no answer waits for a handshake, and they tell of a new key while the old still counts. The service forgets the old one when a side has dropped it. The operator's file has the last word.
A client's new connection ends its earlier ones: a batch with only a note has no index to refuse it by, and could otherwise arrive late and put a position back.

## Account commands
They are in no account's log. What is lodged is what a round between the rosters would have told the peer of each name, and the peer carries it out by the same code, so taking it twice or late changes nothing.
A side knows from its last round what the peer lacks. After a restart it doesn't, and lodges every name that a command has ever touched, but only if one has been run since the peer last answered.
Comparing digests would have been simpler, but lines that differ by hand never agree, and their streams would never be dropped.

## What the fault runs found
`twinlab chaos` now records a lost disk as one that excuses no acknowledged change, and a side that isn't lodging at that moment fails the run.
Three runs of three minutes, with 23 such losses under load, lost nothing in the end. But each showed wrong answers for about a second: the new disk was rebuilt before its peer had read the streams,
so its clients saw mail that they had expunged there, under its old UID. The short tests had all passed.
The streams are now read first, and the same three seeds then broke no promise. Nor did a run of every fault that needs no root.

Two more runs each reported one message gone. In the first, both sides had moved it, and the lost side had then deleted it. Over a link the survivor's move is rescued.
A stream has the later move and the deletion as two entries, so that move won, and the deletion took the message. The reader now rescues it. The second run lost no disk at the time, and the message had been moved back to where it began.

A folder that only a stream knew comes back under a new UIDVALIDITY, as one does from a backup. The checker took that for a fault, and now allows it in the same narrow case.

In one seed `undelete` could not bring back 34 of 857 deleted messages, where a machine was lost as its peer caught up. That was [PC3](bugs/PC3-deleted-mail-goes-with-a-disk-in-a-catch-up.md).
