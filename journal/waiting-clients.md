# Clients that wait cost nothing

## The problem
The review of 50b7ed17 found that a catch-up nearly stops once 8,000 sessions are attached. No benchmark of ours had any: they opened 50 mailboxes a second, with two new messages in each.
A client that had to wait looked again every 31 ms, each time in a step of its own. So 5,000 waiting clients asked for 160,000 steps a second. That slowed the catch-up, and then more clients waited.

## The benchmark
`twinlab bench catchup --shape day`, and `day-split` for a partition. [twinlab's manual](../cmd/twinlab/README.md) describes them. All runs here add
`--mailboxes 20000 --depth 10 --mean 2048 --sessions 10000 --commands 10000 --round-trip 20ms`: a fifth of the day, which is a million changes, under all of its commands.
The accounts are shallower than the default, to keep a run at 90 s. Both sides and the lab shared a reserved machine of 32 cores. Builds ran in turn, and no run gave a wrong answer.

Its first version reported stale folders that were not. Like the opener, it took 16 KiB on the link for "linked", and moved its clients to a side that was probably still alone. It now asks status.

## Sleeping
A call now sleeps until its account, the side or a named time wakes it ([wait.go](../internal/core/protocol/wait.go)).

| one side was down | before, 1754d82a | after, e069a6db |
| --- | --- | --- |
| until current, s | failed; 23.8; 12.5 | 9.6; 8.7; 8.7 |
| the pair's CPU, s | failed; 417; 276 | 249; 215; 225 |
| ack p99, ms | failed; 10,796; 1,008 | 381; 430; 693 |
| longest command, s | over 60; 14.5; 3.9 | 1.7; 1.2; 1.2 |
| longest move to the other side, s | failed; 19.1; 7.9 | 4.2; 3.7; 3.8 |

The first run before ended when a STORE got no answer in 60 s. The spread of the others shows the feedback: the same load is sometimes just under the edge.

**Not built:** looking less often the longer a call has waited. It would still cost in proportion to the waiters, and would add its period to the hand-over of a lead, and to the end of a lease.

**How we know that nobody oversleeps.** The simulator's clients still look all the time, so no seed changed, and it fails a seed in which one could go on while the server's would be asleep.
That found one missing wake-up, for an account that this side sets aside (seed 1033). It can't see a wait that the looking itself ends: [V10](bugs/V10-a-client-overslept-a-retry.md) was one, and was found by reading. So no sleep lasts over a lease.

Three rarer waits still look every 31 ms: a conditional STORE at the follower, a MOVE that waits for its claim, and a read of a body that can't be had.

## A lock for each table: no gain that we can measure
We expected the side's one mutex to be next, as every step and answer took it. The seats are now in 64 tables, and only a change of the link or the lease takes all their locks ([locks.go](../internal/core/protocol/locks.go)).

| | until current, s | CPU, s | ack p99, ms |
| --- | --- | --- | --- |
| one mutex, e069a6db | 11.1; 9.4; 9.0 | 269; 236; 230 | 1,578; 488; 799 |
| 64 tables, 62e2d201 | 9.8; 9.6; 9.1 | 247; 242; 229 | 1,661; 1,210; 840 |
| all locks every 4 ms, to note the time, 4a887c4f | 10.5; 9.1; 8.9 | 253; 240; 228 | 1,868; 1,549; 1,002 |
| every 31 ms, 7acdf0f9 | 9.6; 9.9; 8.7 | 248; 261; 217 | 1,642; 1,820; 1,199 |
| a partition: f5e73e72, with 1 for `NewSide`'s tables | 12.7; 10.4; 10.2 | 325; 268; 265 | 960; 345; 290 |
| the same with 64 | 11.0; 10.3; 10.3 | 286; 255; 265 | 528; 331; 368 |

The guess was wrong: the mutex was hot only because of the looking. In the first pair of rows the tables had the worse ack p99 each time, so we took all the locks less often, which changed nothing, and then compared again, which showed no difference.
The tables stayed, and [with batched joins they pay](joining-in-batches.md#on-32-cores): with one mutex a catch-up takes a quarter longer.

## What is left
- The machine is now simply full: the servers use 20 of its 32 cores, and the lab much of the rest. A change costs 0.21 to 0.26 ms, with the live load's share.
- A client that moves still waits up to 5 s, and an open up to 7.5 s, against the promised 3. [Both are traced below](#where-clients-waited-in-a-working-day). An open includes listing the new mail's headers, whose bodies are on the peer.
- The whole day has not been run.

## The slow acks after a restart
The ports opened before the first review of the account file, and `Roster.Find` held each delivery for that review, the link and one round. So did the peer's logins, which ask on each new link.
For 100,000 accounts the review took 300 ms (`BenchmarkStart`), which is the regression that had been measured. The first round then looked at every key that has mail, before it let logins go on.

The review now comes once the data folder is accepted, before the link and the ports. The keys are sifted outside the round.

| `catchup --shape wide --mailboxes 5000 --messages 15000 --unchanged 95000 --mean 2048` | before, 3f5f28d9 | after, 5df5f898 |
| --- | --- | --- |
| ack p99, ms | 476; 496; 507 | 53; 58; 39 |
| open p99, ms | 460; 485; 502 | 65; 72; 58 |
| until current, s | 0.74; 0.75; 0.85 | **1.02; 1.07; 1.08** |

**It costs the start what the clients no longer wait.** The review used to run beside the catch-up. Meanwhile the ports are closed, so clients and the MTA use the other side.
Two of the review's four passes parsed every line to find aliases and ids, and now parse only the lines that have any. That takes a further third off it, and leaves about 0.14 s for 100,000 accounts.

**Not built:** linking during the review, and opening only the ports after it. The catch-up would start as early as before, but the healthy side's logins would wait for the review again.

## Where clients waited in a working day
We had guessed that the machine was simply full. Two dumps of each side's goroutines, at a twentieth of the day, showed three queues instead.

1. **465 listings waited for one of 32 places** to ask the peer for headers. Each asked for a few, and held its place for a round trip and a cold read.
   The bound is now on the headers, 4,096 as before, so up to 512 short requests share a round trip. The peer still reads 32 at a time.
2. **229 steps waited to take all 64 tables' locks**, to note the clocks. A caller that had been delayed found its reading more than an instant from the latest, and took every lock only to learn that it was the older. That delayed the next.
   It now learns that under one lock, and of those who notice together that time has passed only one goes on. Each login also took the 64 locks in turn, to list the accounts that are set aside.
3. **692 sessions that had long been attached** waited as a crowd's newcomers. That is [the rush](the-rush.md)'s bug L52, and none of the builds below has all of its fix.

| a fifth of the day, in turn | 19795e80 | with 2 | with 1 and 2 |
| --- | --- | --- | --- |
| open p99, s | 6.6; 5.0; 5.4 | 5.3; 4.8; 4.9 | **2.5; 1.9; 2.2** |
| lag p99, s | 3.9; 3.2; 4.0 | 3.4; 2.3; 3.1 | 1.5; 1.8; 1.8 |
| ack p99, ms | 771; 555; 376 | 425; 302; 453 | 623; 360; 767 |
| longest move to the other side, s | 4.4; 3.3; 3.2 | 3.5; 3.0; 3.0 | 3.8; 3.6; 3.4 |
| until safe, s | 11.2; 9.4; 9.6 | 9.6; 9.3; 9.3 | 9.5; 8.8; 8.9 |
| CPU, s | 212; 175; 181 | 189; 174; 178 | 194; 171; 174 |

The first run was on a noisy host. The locks gain little with 32 cores, where few callers are delayed; the dump was from seven.
The listings halve an open, and cost a move some 0.4 s, probably as their work now comes at the same time. A move is a login, a SELECT and more, and still takes over 3 s in all.
