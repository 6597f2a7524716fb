# An old store

Every figure had come from a store a few minutes old. `twinlab bench old` builds one of 20 million messages in 5,000 accounts: 36 months, in each of which a sixth of the month before's mail is deleted.
Over LMTP that would take hours of CPU, so [package aged](../internal/lab/aged) runs the ledger and the stores in one process. That took 11 minutes. Both sides get the same files.

## What it showed
Rows of 30 s, with cold caches. CPU and reads are for both sides. The last two rows have 500 deliveries and 50 opens a second. One run before, and the first two of [three](earlier-runs.md#an-old-store) after, on a busy machine.

| | CPU s, before | after | MiB read, before | after | memory in MiB, before | after |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| a start, then idle | 35.8 | 1.3; 1.4 | 1,735 | 10; 10 | 2,144 | 71; 73 |
| deliveries | 81.4 | 46.7; 58.2 | 1,882 | 237; 196 | 1,593 | 379; 370 |
| opens | 40.5 | 11.4; 11.5 | 1,955 | 462; 448 | 1,773 | 335; 328 |
| a catch-up | 14.8 | 9.9; 11.9 | 1,136 | 687; 685 | 807 | 507; 516 |
| a scrub begins | 107 | 54.8; 67.9 | 5,004 | 989; 964 | 1,501 | 607; 599 |
| 20,000 deletions are collected | 93.2 | 71.2; 80.4 | 2,141 | 1,700; 1,533 | 1,509 | 734; 725 |

The ack p99 in the last two went from 94 and 230 ms to 25 and 12, and 16 and 20.

- **Whole scans.** Each start read the index of bodies twice: once for missing files, and once for garbage. Each pass of collection read it again, and again for every 131,072 bodies that it moved.
- **Memory.** A cache of 512 MiB took 2 GiB. Pebble's cache is in C's memory, glibc gives each thread an arena, and a goroutine that scans wanders between threads. `MALLOC_ARENA_MAX=2`
  alone brought the idle start to 831 MiB. The server now keeps to one arena. Under steady load we could not tell one from many: 0.83 to 0.85 CPU s for 1,000 messages, against 0.80 to 0.85.
- **The scrub** read all the metadata's tables flat out, scanned a million entries under their account's lock, and read the bodies in the order of their ids, each with a seek.

## Collection that costs what changed
| option | |
| --- | --- |
| Keep the scan, and run it only once 1% has changed. | Cheap on average, but it comes in lumps, and erasing one account costs a whole scan. |
| Count references. | A count that drifts down loses mail. |
| Find a segment's bodies by reading it. | Damage can hide a record whose entry still names the file. |
| **List the suspects, and give each segment a table of contents.** | Three more keys are written for each body. |

A body is a suspect from when it is stored until it is linked, and again when it loses a reference. It is still dropped only after a look at its references. A segment is still removed only
when no entry names it, and its table says which could. Its count only chooses what to empty. The scrub finds what those lists have missed. A segment with no table is read before it is removed.

**The price:** the tables add 0.8 GiB to 4.8 of metadata. Steady load took more CPU for each message in all seven pairs of runs, by 1 to 29% on that noisy machine. A profile puts the new keys at about 4%.
The filter of ids in memory was rebuilt by each scan. Now a store of more than about a million bodies does without it.

## What is left
A cold open reads twenty bodies, and each has its own block of the index: `lookup` had 286 samples of 1,003, against 54 of 554 in the new store. We made those lookups side by side, and left out the last
level's filters. That took the p99 from 30 and 37 ms to 17 and 16, and the reads from 319 to 271 MiB, but no CPU. To do better, an account's entries would have to say where each body lies, and collection moves those.

A backfill asked the index whether each body was still in use, which read a block of its last level. One that is here and no suspect is, so a catch-up now reads 680 MiB, and not 970. A new store's reads 545.

## What these runs don't show
- The store was built before the change, and given its tables afterwards. Its garbage, a sixth, is below the fifth at which a segment is rewritten, so it has seen little rewriting.
- `--share` had both sides on the same files, so a block that one had read was warm for the other.
- The row of the paced scrub gets no further than the metadata's tables. The accounts and bodies were measured only flat out, once (`--rows verify`).
- A backup still walks the whole index.
