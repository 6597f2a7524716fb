# Where bodies live

A catch-up moves 29 GB and a busy pair takes 800 MB/s, so bodies decide the main job's number.

All figures are from one 32-core virtual machine that other work was loading heavily (load average 10 to 120). Its disk gave
anything from 380 to 2,600 MB/s of synced writes. Options were run alternately; trust only differences that every run shows.
Mail is the lab's, with a mean of 32 KiB.

## Segments, or Pebble's value separation
Each user delivers with a sync, reads one of its messages for every delivery, and deletes one for every second. Collection
then gets 30 s. Both hold the same compressed records. The rival is in dd75c56:
`go test ./internal/storage/body -run - -bench Rival -benchtime 100000x` (for 512 users, change its 64s; those runs used the later codec).

| three runs | segments | Pebble |
| --- | --- | --- |
| 64 users: deliveries a second | 11,900, 3,700, 8,000 | **16,000, 13,900, 13,400** |
| 64 users: delivery p99, ms | 12, 50, 21 | **9, 14, 12** |
| 512 users: deliveries a second | **18,000, 24,300, 14,100** | 17,400, 12,500, 12,500 |
| 512 users: delivery p99, ms | **83, 50, 74** | 226, 294, 336 |
| bytes written per byte delivered | **0.95-1.25** | 1.44-1.57 |
| disk in use per live byte | **0.93-1.01** | 1.21-1.28 |

We had expected segments to win throughout. With few users Pebble is faster: it takes one sync where we take two (the segment, then
the index), and has recent mail in memory. We keep segments because the main job is bound by the disk's bandwidth, and Pebble writes
every body at least twice. It would also put live mail behind the backlog in its one log, and hold each body whole in memory.

## Through the page cache, or past it
3f49a5a is buffered, and cefae35 uses `O_DIRECT`.

| | buffered | direct |
| --- | --- | --- |
| a bare loop, 3 GB by two writers of 2 MiB, MB/s | 543, 834 | 1,911, 1,187 |
| the same with 2 GB: CPU seconds | 1.9 | 0.3 |
| a bare 24 KiB write and sync, median | 442 µs | 347 µs; 177 µs in a file lengthened beforehand |
| catch-up of 70,000, bodies a second | 26,900, 25,400, 28,300 | 23,300, 21,800, 23,000 |
| catch-up of 100,000, started 4 s after the cache was dropped | 18,300, 20,600, 16,400 | 16,300, 19,800, 16,700 |
| the same with four writers and files lengthened ahead (kept) | not run | 21,700, 22,000, 18,900 |

This one is close. Buffered won the smallest run, probably because read-ahead fetches neighbours that are all wanted soon. We keep direct
because it is much better in the bare loop and leaves the cache to metadata. It has not been compared at 29 GB. Its price is that a
client's first read of new mail goes to the disk. Reads for clients and for collection do use the cache.

## Collection
There are no reference counts to drift. References are keys beside the body's entry, and one ordered scan found what was dead, until [an old store](old-store.md) showed what that cost.
A segment is rewritten once a fifth of it is garbage (2% when space is low), so that much can stay. Segments grow with the store
from 2 to 64 MiB, which lets a small store be collected in little room. Nothing names a torn tail, and no later
run appends behind it; collection [cuts it off](full-disk.md#torn-tails).

On a 400 MB tmpfs holding a real pair, deliveries got 452 with 49 MB left. After `dd` took the rest, both sides still read mail and an expunge
went through; deliveries were taken again 3 s later.

## What the tests found
Cutting power at every sync, with half of the unsynced directory entries kept, left Pebble unable to open: it creates a manifest and the
marker that names it under one directory sync. Our first fix, creating the database under another name, was wrong, as every reopening
does the same. `internal/storage/disk` now orders the two.

We took out eleven rules in turn (each sync, the pin, the second look at references, the grace, and others). Tests caught ten.
The last, that damage found in an old copy must not condemn its replacement, has a test now.
