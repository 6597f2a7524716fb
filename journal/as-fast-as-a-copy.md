# Catching up beside a plain copy

**The problem.** A catch-up should take 1.3 times as long as a plain copy of its bytes. On eight cores, with 70,000 mailboxes, `wide` took 3.2 times as long, `split` 3.7 and a rebuild 9.1.
The figures here are single trials with both sides on one disk. Most started from a kept backlog, and skipped the read-back. The checked runs are in [earlier-runs.md](earlier-runs.md).

## Where the time went
Three seconds of the receiving side, in `wide` on eight cores, in seconds of CPU:

| | before | after |
| --- | --- | --- |
| accounts' steps, and looking up their bodies | 3.8 | 4.3 |
| unpacking and hashing bodies | 2.5 | 0 |
| reading the link | 0.7 | 0.7 |
| Pebble's compactions | 0.8 | 1.0 |
| asking for bodies, writing and indexing them | 1.1 | about 1 |
| all | 10.9 | 10.2 |

We looked first for a design that sends whole runs of a segment unasked. But runs were read, sent and written whole already. Offering and asking cost 4% of the CPU, and they are what
keeps deleted mail, and bodies that a client has pulled, off the link. So they stayed. What went:

- **Hashing.** An offered body is checked by its checksums, which the sender has checked too. The scrub still hashes every body, and so does a repair.
  For a while (717f746) new mail was treated so too, which saves a steady load some 5% of its CPU. We took that back: nothing else notices a body that was packed wrongly until long after its 250.
- **The last pass.** Every account was loaded again to cross off its bodies, with the disks idle. Now the receiver remembers whose bodies are missing, and crosses them off as they come.
- **A rebuild's scattered reads,** some 17,000 a second. The sound side now offers every body, in the order of its segments. Those had crossed after 10 s, and the rest is joins.
- **Goroutines without bound** for long steps. All steps that no client waits for now take turns.

| eight cores | safe, s | ack p99, ms |
| --- | --- | --- |
| `wide`, before and after | 9.4, 7.8 | 103, 65 |
| `split` | 10.6, 9.8 | 181, 92 |
| `rebuild` | 28.4, 18.9 | 247, 121 |
| `deep`, 225,000 messages | 11.9, 12.9 (the plain copy: 5.9, 9.3) | 385, 311 |

## What made no difference
`split` on 32 cores, with 100,000 mailboxes. The plain copy took 5.8 and 6.1 s.

| | safe, s | ack p99, ms | memory, MiB |
| --- | --- | --- | --- |
| 16 workers, three trials | 9.6 to 10.0 | 66 to 79 | 880 to 900 |
| 32, and four times as many accounts joining | 10.1 | 174 | 963 |
| 8, and a quarter as many | 9.9 | 40 | 869 |
| **6** (with `GOMAXPROCS=12`) | 10.0 | 36 | 779 |
| 4 | 12.2 | 32 | 803 |
| 8, with twice the queue at the disk, and a sync of the metadata only every 3 ms | 9.7 | 49 | 951 |
| `GOGC=300` | 9.9 | 168 | 1,657 |
| 16 times as many idle accounts kept in memory | 9.1 | 72 | 1,704 |

Never pausing for late deliveries, and later compactions, changed nothing that one trial could show.

## What is left
- **The disk.** In `split` it was 95% busy at 650 MB/s each way. Beside the bodies it took 200 MB/s of metadata, and some 2,000 syncs a second. With no server at all, six writers that
  synced 16 KiB each without rest slowed a copy in blocks of 512 KiB from 2,030-2,320 to 1,640 MB/s; in blocks of 4 MiB with no syncs it had 2,250-2,840.
- **Joins.** With many mailboxes the pair is current only when it is safe. A message costs twice the CPU on 32 cores that it does on 8, and more workers only add to that. [A later page](joins-first.md) says why.
- **Opening a deep mailbox** reads a header for each message, from whichever disk has it: 5,000 to 17,000 scattered reads a second in `deep`. Only summaries made at delivery would spare those.
- **A link of 1 Gbit/s, both ways.** `split` kept it 55 and 70% full on eight cores, and 72 and 73% in smaller runs before these changes. We suspect the processors, and have not shown it.
  Those runs had each server in a network namespace, with `tun` devices between them that delayed, dropped and queued packets of 1,500 bytes. None of the twelve failed; eight were at 80 ms, and four of those made the read-back. The ten of 17 that
  [failed earlier](slow-links.md#the-last-runs) had their clients on the long path too, and these did not, which fits that page's guess without proving it.
