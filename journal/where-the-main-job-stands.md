# Where the main job stands

[Batches](joining-in-batches.md), [the watermark](watermark.md) and [snapshots](snapshots.md) were each built on a few busy cores. These are their runs on 32 quiet ones, in turn, with every answer checked.
The latest runs are in [the manual](../docs/performance.md), and the earlier ones at the end of this page.

## What each gave
| | until current | until safe | CPU |
| --- | --- | --- | --- |
| batches alone, over 50b7ed17: `split`, 50,000 mailboxes, 2 KiB | 0.64 | 0.64 | 0.65 |
| batches and the watermark (a17a5815), over 50b7ed17: `split`, 100,000, 32 KiB | 0.52 | 0.75 | 0.65 |
| the same (442ad6de): `deep`, 625 mailboxes | 0.71 | 1.01 | 0.91 |
| the same (just before bb7ace5c), over fcbe0728: a fifth of the working day | 0.79 | 0.83 | 0.80 |
| and snapshots (442ad6de), over 50b7ed17: `rebuild`, 25,000 mailboxes | 0.35 | 0.73 | 0.44 |
| the same (just before d9d56dec): a million small messages | | 0.54 | 0.30 |

Each is a ratio of medians of three. The watermark was never run by itself on a quiet machine.
Steady load on 64 connections is unchanged, within a wide spread: 7,198; 6,176; 6,264 a second, against 5,939; 5,803; 7,541.

## What that left
- **A catch-up** is 1.4 times a plain copy. Its CPU is 1.4 ms an account, against a floor of 0.31. The trials say that writing Pebble back lazily, and a body index that new mail needn't write, take off the next third. The first [did not](writing-back-lazily.md).
- **`deep` is no sooner safe**, though we expected the watermark to gain most there. One run was nearly twice as slow as its neighbour. That is not traced.
- **The working day** gained little, as its cost is for each change and not each account. Its commands' p99 rose from 1.0 to 1.5 s, which we put down to [L52](bugs/L52-rush-behind-a-catch-up.md), and have not measured since that fix.
- **A rebuild** takes 56 µs a message, where the stand-alone trial of the records took 11. The records are current after about 40% of the time, and the rest is the stream of bodies. Only nine cores are busy.
  Untried: more offers at once. The metadata written grows with the store, to 4.7 times its size at four million in one busy run. The body index, whose keys are random, is the suspect.
- **The side that is being rebuilt** answers more slowly than it did, as a convoy holds its accounts while it is installed. Doing that in parallel halved it in one run on six cores. Accounts of a million messages take gigabytes, and nothing heeds the machine's memory.
- **Not run:** the full sizes, `wide` and a long or narrow link on a quiet machine, the whole day, and ten million messages. On a link of 16 KiB/s a first open takes 2.5 to 2.9 s, where it took 2.2.

## What the checks missed
[S55](bugs/S55-a-client-waited-for-ever-after-a-snapshot.md), a client that waited for ever after a snapshot, passed 3,000 seeds, an attack and the promise check.
A story and three tests of real processes found it, under load: one of those failed 3 times in 4 before the fix, and 0 in 16 after. Why no seed found it has not been traced.

`twinlab bench bully` with `spray`, `botnet`, `sieve-crowd` and `forwards` passed three times each at fcbe0728 and b7bd6f2b. The other attacks have not been timed since.

## After the stream, shelves and the shared sync
[A fuller stream](keeping-the-stream-full.md), [shelves](shelves.md), [cheaper new bodies](new-bodies.md), [the shared sync](sharing-a-sync.md) and [proposals](proposals.md) each have their own gain on their page, mostly from a few busy cores. On 32 quiet ones they were timed only together.

`split` at a quarter size ran in two series, each in turn. † marks a run in which the host kept the virtual processors waiting for over 100 s.

| | 1.0.0 | e5151403 | 294e0dbc | 18870e8b |
| --- | --- | --- | --- | --- |
| current, s | 9.7†; 9.2; 12.3† | 9.7†; 7.8†; 5.0† | 6.4†; 5.2; 4.7 | 6.2†; 5.2; 5.0 |
| safe, s | 14.5; 10.2; 16.7 | 16.5; 15.1; 9.5 | 10.6; 8.6; 7.8 | 7.2; 6.1; 6.1 |
| over a plain copy | 2.74; 1.99; 2.53 | 2.77; 2.73; 1.70 | 1.84; 1.46; 1.39 | 1.15; 1.00; 1.10 |
| CPU, s | 241; 207; 242 | 178; 163; 128 | 170; 148; 139 | 138; 127; 124 |
| ack p50, ms | 47; 28; 66 | 72; 54; 40 | 43; 28; 26 | 53; 43; 43 |
| ack p99, ms | 164; 64; 197 | 251; 219; 78 | 91; 64; 63 | 122; 87; 89 |

The first series looked like a regression, so we ran the second. We put the difference down to the host, but the two builds also differ in how the link's window grows, and we did not separate those.

- **Safe is now at the roofline** of a plain copy for `split`, and within a quarter of it for `deep` and for large mail. Clients pay for the fuller disk: the median ack went from 27 to 43 ms.
- **Current has not moved**, and the CPU is 1.25 ms an account against a floor of 0.31. [Write-back](writing-back-lazily.md) and [Pebble's options](pebble-options.md) gained nothing. Lookups are the largest item that we can still cut.
- **`deep`'s slow opens were listings.** SELECT's p99 is 52 to 68 ms. A listing fetched 128 headers from the peer at a time, each lot a round trip and a cold read in a row.
  With up to 1,000 side by side, the p99 is 133 to 196 ms, where six runs of trial builds just before gave 263 to 442. What is left is the largest mailboxes' cold reads.
- **The whole day's long waits are its first seconds.** In a profile of a twentieth of it, joins that clients waited for and their commands took nearly all the CPU then, and the batches 2%. So making the batches give way would gain nothing: a join has to cost less.
  Goroutines do queue in `Side.ReadClocks` then. We left that, as they would otherwise queue for a core.
- **Steady load on a fast disk is no better than 1.0.0's.** A delivery takes as many steps and link messages as it did.

## The runs before those
`catchup --shape split --mailboxes 100000 --messages 225000`, a quarter of a six-hour partition, in turn on 32 reserved cores. No answer was wrong. The host was noisy in the first runs.

| | target | a17a5815 | 1.0.0 |
| --- | --- | --- | --- |
| current: every mailbox right, s | 0.55 times 1.0.0 | 4.9; 4.6; 4.8 | 12.4; 9.3; 8.8 |
| safe: all on both disks, s | | 8.4; 7.4; 7.9 | 14.0; 10.5; 10.2 |
| that, over the time of a plain copy | 1.3 | **1.39; 1.37; 1.46** | 2.26; 2.00; 1.89 |
| CPU for each message, ms | 0.6 times 1.0.0 | 0.60; **0.57; 0.61** | 1.05; 0.92; 0.90 |
| live ack p99, ms | 100 | 63; 53; 59 | 308; 76; 107 |
| opening a mailbox p99, ms | 100 | 61; 60; 66 | 410; 56; 52 |
| opens that lacked some backlog, [as when the sides are still linking](bugs/N11-a-stale-open-and-a-redirect-sent-twice.md) | | 1; 0; 0 | 0; 1; 0 |
| memory, MiB | as 1.0.0 | 732; 720; 715 | 750; 731; 741 |

The same for two other shapes, smaller still:

| | target | `deep`, 112,500 messages in 625 mailboxes: 442ad6de | 1.0.0 | `rebuild`, 56,000 in 25,000: 442ad6de | 1.0.0 |
| --- | --- | --- | --- | --- | --- |
| current, s | | 1.7; 1.6; 1.8 | 1.9; 2.4; 2.4 | 1.6; 1.6; 1.7 | 4.2; 4.8; 4.5 |
| safe, s | | 6.9; 5.3; 5.4 | 3.7; 5.5; 5.3 | 3.3; 3.5; 3.9 | 4.5; 5.3; 4.8 |
| that, over a plain copy | 1.3; 1.4 | **2.25; 1.64; 1.61** | 1.14; 1.58; 1.52 | **1.63; 2.07; 1.67** | 2.87; 3.21; 2.56 |
| CPU for each message, ms | | 0.53; 0.42; 0.44 | 0.37; 0.52; 0.49 | 0.59; 0.60; 0.69 | 1.32; 1.57; 1.36 |
| live ack p99, ms | 100 | 80; 84; 90 | 78; 77; 81 | **120; 171; 167** | 97; 270; 117 |
| opening a mailbox p99, ms | 100 | **432; 178; 673** | 270; 346; 432 | 44; 52; 57 | 86; 117; 101 |

A million small messages:

| | target | just before d9d56dec | 1.0.0 |
| --- | --- | --- | --- |
| safe, s | a fifth of 1.0.0 | **6.5; 6.4; 6.3** | 11.5; 11.9; 12.4 |
| the pair's CPU, s | a fifth of 1.0.0 | **56; 56; 54** | 184; 189; 194 |
| metadata written, over its size | 3 | 2.4; 2.5; 2.5 | 6.3; 6.4; 6.6 |
| the sound side: ack p99, ms | 100 | 41; 45; 32 | 89; 100; 83 |
| the sound side: open p99, ms | 100 | 88; **108**; 78 | 189; 177; 129 |
| the new side: opening an account of 10,000, p99, ms | 2,000 | 179; 189; 144 | 1,278; 1,282; 1,341 |
| the new side: ack p99, ms | | 437; 388; 337 | 59; 46; 52 |
| the new side: open p99, ms | | 640; 565; 645 | 113; 129; 116 |
| the new side: memory, MiB | | 877; 831; 817 | 626; 617; 614 |
