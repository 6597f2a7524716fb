# A crowd at the cores

**The problem.** A review of 43dbbf6a traced a dense pair's long waits, of up to 14.5 s. One dump had 10,951 goroutines in the queue for busy accounts, with almost nothing runnable.
Another had 8,300 behind the locks of `protocol.Side`'s tables. So a stall of the machine became a much longer one of our own making.

## The queue
| fault | cure |
| --- | --- |
| Each turn scanned all waiting accounts, under one lock. | A heap. Scripts share their cores, so they have a heap of their own: passing over thousands that may not run would be quadratic again. |
| Whoever had had least went first, and newcomers have had nothing. | An account is due when it came, plus what it has had more than the others, but 100 ms at most. A crowd is served in its order. |
| Work is timed by the wall clock, so a stall made every account busy that was in the midst of some. | All accounts together can't have worked longer than the processors could. Beyond that, a stretch of over 10 ms counts as 2. |

| accounts that each want one empty turn | 1,000 | 10,000 | 100,000 |
| --- | --- | --- | --- |
| 43dbbf6a, in the review | 8 ms | 678 ms | stopped after 170 s |
| now, on four cores | 4 ms | 38 ms | 398 ms |

That is 4 µs a turn at any size, most of it the wake-up of a goroutine. A stall of 200 ms used to make all of 5,000 working accounts busy, and now makes about one for each processor.

- **Forgiving each account's first overrun** was the review's idea. It would give a lone bully a free round each time that it had rested. The pool's allowance forgives nothing until the machine is plainly stalled, and never an account that is busy already.
- **A cap on each charge** fails: a step of 200 ms earns back 20 while it runs, so an account whose every step is long would never be busy.

`bench bully`, one run of each, with both sides, the lab and the attacker on four cores. These are the others' p99 in ms, for IMAP, logins and deliveries:

| | before | after |
| --- | --- | --- |
| `search` | 12, 79, 18 | 11, 63, 16 |
| `gang` | 35, 99, 50 | 30, 95, 37 |
| `sieve-flood`, which both fail on so few cores | 123, 219, 165 | 135, 397, 182 |

A build may have overlapped the last of those. The other attacks were not run.

## The clocks
Three paths each took all 64 tables' locks, 32 times a second: reading the clocks, looking at the time, and hearing a notice. Gathering them waits for each holder that has lost its core, while everybody else waits for those already gathered.
But nearly always they only noted that time had passed. They now do that *in passing*, under one table's lock, and whoever next takes all the locks folds it in. What is left is the tick, the heartbeat and its answer: 12 times a second, where it was up to 108.

A reading that shows a suspend or ends the lease, and a gap longer than a heartbeat's interval, still take every lock, so no rule has changed.
We first kept the reading in an atomic pointer, as the review proposed for the whole lease. The pure core allows none, and a reading for each table needs none.

## How many sessions
`imap.max_connections` was 50,000: too few for a dense pair, and 2 GB of sessions in a container of 512 MiB. It is now what Go's share of the memory holds at 48 KiB each, after 128 MiB for the rest, or what the open files allow.
The review measured 31 KiB live, and 58 with the collector's usual headroom, which shrinks near the limit. That gives 3,822 in 512 MiB, and 102,126 in 8 GiB. No run had that many.

The catch-up's window shrinks with memory, to 128 slots at least, and a batch weighs 127 at most. That was right only by luck, and is now a rule.
