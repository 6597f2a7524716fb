# A catch-up's workers follow the acks

**The problem.** In a quarter `split` on 32 cores, live acks took 78 to 86 ms at p99. A review of 43dbbf6a found much of an ack waiting for a core. Two workers in place of four halved the p99, for a twentieth of the time.
Threads at idle priority had failed: the catch-up took two to four times as long.

## The decision
A fixed, smaller number would slow every catch-up that has no live mail beside it. So [the turns](../internal/support/turns/turns.go) follow the acks:

- An ack is **late** once it has taken 20 ms more than three times the link's quickest of the last 10 to 20 s. A long link or a slow disk raises that bar, as fewer workers would not help there.
- A late ack costs one turn for half a second, on both sides, since it has waited for both. One that began before the last cut doesn't count.
- Two turns, and three in eight, always stay. There is no controller to wind up: with no late acks, all turns are back in half a second.

`Throttle.Live` knows which deliveries are late too, but by a fixed 22 ms and a debt of pauses. On a slow disk every delivery is late by that, and the workers would stay at their fewest.

## Figures
`split`, with 200 live deliveries a second and the stores in memory. Both sides and the lab shared four cores of a busy machine. Each cell has its runs in order, and the builds took turns. A p99 is of some 500 acks.

| | | ack p50, ms | ack p99, ms | safe, s |
| --- | --- | --- | --- | --- |
| two workers, mail of 32 KiB, 8,000 mailboxes | fixed | 31 | 107 | 2.0 |
| | down to one | 21 | 120 | 1.9 |
| two workers, 2 KiB, 16,000 | fixed | 19; 24 | 92; 147 | 3.0; 3.7 |
| | down to one | 11; 10 | 159; 136 | 3.7; 4.2 |
| four workers (`GOMAXPROCS=8`), 12,000 | fixed | 34; 24 | 238; 111 | 2.5; 1.7 |
| | down to two | 15; 13 | 179; 122 | 2.6; 2.2 |
| the same, 16,000, with the ring and one election | fixed | 38 | 220 | 3.0 |
| | down to two | 16 | 85 | 3.2 |

- **The median halves,** for between nothing and 30% more time. The p99 gained clearly only in the last pair.
- **One worker is too few.** It cost a fifth of the time and gained nothing at p99. That is why two stay, so a machine of up to five cores is as it was.
- **The slowest acks are all in the first second.** In the last pair, the worst of each tenth of a second was 59 to 133 ms in the first half second, and then mostly 15 to 35. With fixed workers it was over 110 ms for 0.9 s, and then mostly 30 to 60.
  We guess that this is the bodies' burst: up to eight offers take no turn, and nor does storing what they bring. To let `offering.sharing` follow the acks too is the next thing to try.

### On 32 cores
`split`, with 25,000 mailboxes and 56,000 messages. One run each.

| turns | current, s | safe, s | ack p50, ms | ack p99, ms |
| --- | --- | --- | --- | --- |
| none is ever withheld | 1.43 | 1.80 | 45 | 98 |
| they follow the acks | 2.00 | 2.06 | 33 | 65 |
| a quarter of them, fixed | 3.10 | 3.31 | 13 | 62 |

So following the acks takes a third off the p99, for a seventh more time until safe. Fewer turns still lower the median, but not the p99. **The target of 40 ms is not reached.**

The quarter `split` before the ring, in three runs in turn:

| | current, s | safe, s | ack p99, ms |
| --- | --- | --- | --- |
| fe188f56 | 6.9; 9.5; 8.0 | 7.0; 11.6; 8.1 | 78; 233; 116 |
| 43dbbf6a (1.2.0) | 5.3; 5.5; 5.3 | 5.8; 12.2; 12.4 | 84; 390; 114 |

It was current later than 1.2.0 in every run. Safe and the p99 varied too much to tell.

## The CPU of a catch-up
Profiles at a round trip of 20 ms, of the timed part only. `split` had 12,000 mailboxes and took 0.54 ms a message. The day had 3,000, and took 0.19 ms a message, or 0.077 a change.

| % | `split` | day |
| --- | --- | --- |
| batches' steps, with their commits | 38 | 30 |
| Pebble: lookups; commits; flushes and compactions | 8; 7; 5 | 15; 5; 11 |
| allocating; collecting | 7; 7 | 9; 6 |
| system calls | 11 | 9 |

The rows overlap. `split` has nothing of ours over 3% that is not a whole step. The day had two things:

- Storing a run of bodies looked for each one's older copy with an iterator of its own: 4.6% of the CPU, until the filter in memory is filled, and for good in a large store. A run now shares one, in the order of its keys.
- `lostAttempt` put a copy of a message on the heap for every change that was merged: 8% of the bytes that the receiving side allocated.

So 0.3 ms is not reached, and no tuning will reach it. What is left to take, by the day's profile: the log is decoded three times after an account is loaded, to send, to number and to trim it (7%),
and summaries are made ahead while the pair is not yet safe (3%). Beyond that it needs fewer keys for each message, as [before](joining-in-batches.md#what-is-left).
