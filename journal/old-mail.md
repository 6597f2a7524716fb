# What old mail cost a catch-up

The same backlog took up to 20% longer among ten times as many mailboxes, or in folders a hundred times as deep. We expected a scan somewhere.
The profiles showed none. Both causes were on the side that had been down.

## The log
Its first byte came after 0.6 s with `unchanged`, 0.4 s with `depth` and 0.13 s with `plain`, and live lag followed that. Pebble opens by replaying its
log and flushing the result, some 170 and 140 ms for 20 MB. So the cost followed how full the memtable happened to be, and `plain` has too little to fill one.

| option | |
| --- | --- |
| Smaller memtables. | Not tried: flushes are already what a large catch-up waits for. |
| Dial while the store opens. | Not tried: the hello needs the disk's record, and bodies need the index. |
| Flush a log of 4 MiB while it grows by under 1 MiB a second. | Kept. |

| three runs each, in memory, on busy cores | first byte, s | live lag p99, ms |
| --- | --- | --- |
| `plain`, before and after | 0.13; 0.10 to 0.12 | 91 to 111; 44 to 83 |
| `unchanged` | 0.58 to 0.64; 0.07 to 0.08 | 538 to 609; 41 to 53 |
| `depth` | 0.39 to 0.43; 0.10 to 0.18 | 370 to 432; 77 to 117 |
| 400,000 unchanged mailboxes (one run, on far busier cores) | 0.94; 0.45 | 925; 504 |

A minute at 500 deliveries a second took the same CPU and had the same p99 as before. Its worst ack was 39 and 56 ms, against 32 and 31.
A server that crashes while it takes thousands a second still replays a whole log. Reading 400,000 accounts takes 0.14 s, and we left that.

## Cold blocks
It then read 10,700 blocks of its old tables for `depth`, and 300 for `plain`, each behind the backlog in the disk's queue. [Reading the metadata in a row](sweep.md)
was decided by a side's own dirty accounts, and this side has none. Now the hello says how many the peer has. In one run each on a real disk, reads of over 150 µs
fell from 6,446 to 304, and the time spent in them from 6.2 to 0.6 s.
