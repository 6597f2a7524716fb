# The main job, and its target

**The job:** get every acknowledged delivery and change onto both servers of a pair, under a number that no client can misread.

**The number:** catch-up time after an outage, under live load, with no wrong answer.

The provider that we design for has 3 million users on 600 pairs, and 25,000 deliveries a second at peak. After six hours without one server, 400,000
mailboxes have diverged. We take that as 900,000 messages of 32 KiB on average, about 29 GB, on one pair.

| | must reach | aim for |
| --- | --- | --- |
| catch up 400,000 mailboxes and 900,000 messages, after a partition with work on both sides | 60 s | 30 s |
| meanwhile, at 500 deliveries a second: ack p99; lag p99; opening a mailbox p99 | 50 ms; 1 s; 250 ms | 10 ms; 50 ms; 50 ms |
| against Dovecot 2.3, at 20,000 mailboxes | 8 times as fast | 15 times |

The times are for a disk that takes 1 GB/s of synced writes. The 60 s is the promise that mail reaches both sides within a minute of
their being able to talk. The 30 s is what such a disk needs for the bytes, so it can be met only if all else costs next to nothing.

Order of work: a known way to lose mail or give a wrong answer is fixed before any tuning, and a benchmark that finds a wrong answer has
no time. [baseline.md](baseline.md) has where we started, and [../docs/performance.md](../docs/performance.md) where we are.
