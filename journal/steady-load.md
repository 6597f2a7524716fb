# Steady load under the second design

With 64 LMTP connections the aim was twice the first design's rate at half its CPU, and an ack in about two syncs on a slow disk. **We reached none of them.**
[earlier-runs.md](earlier-runs.md) has the final figures. This page says why, and what was tried.

## Where the time goes
With so few connections the rate is 64 over the time of an ack. That waits for three syncs in a row: our body, our record of it, and the peer's record. The peer's copy of the body overlaps the first.
Each also waits for the sync that is running, so with syncs of 10 ms an ack takes 51 to 58 ms. The first design took 58 ms in the same test. To slow the syncs we gave `twinlab bench steady --server` a script that runs

    strace -D -f -qq -o /dev/null --seccomp-bpf -e trace=fsync,fdatasync -e inject=fsync,fdatasync:delay_enter=10000 twinbox "$@"

The CPU has no peak. Of one side's 18.4 s, with 8838bd6 running beside it for 14.9 s:

| | now, s | 8838bd6, s |
| --- | --- | --- |
| inserting into Pebble's memtable | 2.3 | 1.6 |
| system calls | 2.3 | 2.4 |
| packing a body, and checking the peer's | 3.3 | 3.5 |
| Go's scheduler, allocating and collecting | 2.8 | 2.0 |
| looking up records | 1.0 | 0.8 |
| crossing off bodies that were still being written when their facts came | 0.5 | |

What is new is more keys for each message (the segments' tables of contents, the collector's suspects, the list of lacking bodies), the second copy of unconfirmed changes, and the mail log.

## What was tried
| option | | |
| --- | --- | --- |
| No sync of [the second copy](damaged-metadata.md) for a delivery that the peer stores in time, body and all. | On 8 cores, in turn: 6,517, 7,317 and 8,063 a second, against 6,751, 6,566 and 7,663. Mostly noise, but it is one sync fewer. As first written (050a9a4) it could lose mail: it took the peer's fact for enough, with the body still crossing. [A review](checks/release-review.md) found that. | kept |
| Wait an eighth of a sync's time before the next, so that a whole batch shares it (7493733). | We guessed that the three stages had locked into step, each just missing the next one's start. Acks took 60 ms instead of 53, and were no better on a fast disk. | no |
| Let a fact wait for its body, if that is already being written here (a974a00). | 1 to 3% less CPU, side by side. Not worth an exception to "facts never wait for bodies". | [built later](a-cheaper-delivery.md) |
| Memtables of 8 MiB; `GOGC=400` | The same CPU; 2 to 4% less. | no |
| Write the record while the body is still syncing. | After a power cut a record could name a body that is nowhere, and look just like lost mail. | [built later](sharing-a-sync.md) |
| Send the record to the peer before it is durable here. | Not built. After a crash the peer would hold a change that our log has forgotten, which is how it tells an old disk. | |

Either of the last two would save one sync of the three. Each changes a rule that the safety of everything else rests on, and needs the models and the simulator first.
