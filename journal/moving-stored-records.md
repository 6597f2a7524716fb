# Moving stored records

## The problem
The review of 50b7ed17 moved 1 GB in 28 s, and 30,000 small messages in 11. The old pair read and decompressed each body in the order of the folders. The new one hashed and compressed it again,
synced it with at most 31 others, or alone if it was over 512 KiB, and then read it back and hashed it once more.

## The design
A move now sends the link's runs: neighbours on the disk, as they are stored ([ferry.go](../internal/replication/bodysync/ferry.go)). Planning, reading, the frame and storing are the rebuild's code.
The link's carrier itself could not be used, as it needs a pair's several connections, and a move has one request.

Two checks are kept that a rebuild doesn't make:

- **Each record is compared with its id.** Bodies are shared between accounts, so a pair that could store wrong bytes under an id could spoil other people's mail.
- **Each run is read back**, now in one read and by its checksums. A repeated move would not bring a body again.

A pair that runs 50b7ed17 gets plain mail as before. One move each way between the releases arrived whole.

## Figures
`go test ./test/moves -run '^$' -bench Move -benchtime 1x -server PATH`, the builds in turn. All four servers shared **two cores** and a busy disk, so the times mostly follow the CPU.
The time ends when the owner changes. Every byte was then checked on both new sides. The later two runs of "after" are of 816e658f, which has other changes to the index and the link too; the first has fewer.

| | | 294e0dbc | after |
| --- | --- | --- | --- |
| 50,000 of 2 KiB | s | 19.1; 18.5; 16.7 | 11.3; 9.7; 10.2 |
| | the old pair's CPU, s | 5.3; 5.3; 4.6 | 1.6; 1.7; 1.6 |
| | the new pair's | 23.4; 22.7; 20.8 | 14.5; 12.5; 13.2 |
| 3,000 of 180 KiB | s | 5.5; 5.7; 8.5 | 3.7; 3.7; 2.9 |
| | the old pair's CPU, s | 1.8; 2.1; 1.9 | 1.1; 1.1; 0.8 |
| | the new pair's | 6.4; 6.5; 6.3 | 4.6; 4.7; 3.9 |
| 100 of 5 MiB | s | 4.0; 4.2; 3.7 | 3.6; 3.1; 3.1 |
| | the old pair's CPU, s | 1.3; 1.2; 1.1 | 1.0; 0.9; 1.0 |
| | the new pair's | 4.5; 4.7; 4.2 | 4.8; 4.4; 4.3 |

That is about 150 MB/s for the larger mail. The old code did some 95 here, and not the review's 36, so the gain is 1.2 to 1.8 times. We had expected more: compressing again was a smaller part than it seemed.

## What is left
For 180 KiB, hashing and decompressing once take 0.95 CPU seconds of the 5.7, and no design can skip that. The new pair's second side does both again, for 0.65. Most of the rest is TLS and system calls, on two hops.

Small mail is now bound by the new pair's own replication, which treats a moved account as new deliveries. Storing the runs takes 0.8 s of its 13.
On its second side, 2.2 s go to `protocol.Account.Whole`, which looks up every body that is on its way at each step.

That side also gets no body until the first has them all. Offering it each run as it comes would overlap the two hops, and spare it the hash and those lookups.
It was not tried: a catch-up counts the link's offers to know that it has ended, so a second source of them needs a rule of its own.
