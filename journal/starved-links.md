# Links on a starved machine

**Problem.** When the twenty servers of a four-core host all catch up at once, some drop their new link, with no fault. The first design did so in 43 of 100 pairs, and later in 17.
The second was meant to end that, but in a rehearsal with 200 pairs (a5c470c) 8 of 60 recovering pairs still did, 2 to 6 s into the catch-up. Each drop is another break: both sides may serve alone, and renumber again.

**How we knew.** `twinlab bench fleet` now lets each fault end one link. To repeat it on one machine, we put side b of ten pairs on one core, with `GOMAXPROCS=4`. Their live mail alone took about three quarters of that core.
Seven pairs were cut off for a minute, and three got an empty machine. That is harsher than any host of the fleet. A build that logged late heartbeats showed:
- The goroutine that answers them waited up to 2.3 s for the lock of `protocol.Side`, whose holder had lost its processor.
- The timer's goroutine ran up to 2.9 s late.
- The profile was flat: ordinary steps, bodies and syncs. There was no spinning to remove.

A server with a tenth of a core takes 2 s for 0.2 s of work, and Go has no priorities. By our reading of its scheduler, a busy process puts goroutines that the network has woken, or that were preempted, in
a queue that it looks at once in 61 turns. Workers that keep waking each other go ahead of those.

| tried | runs in which a link ended with no fault | longest round trip of a heartbeat |
| --- | --- | --- |
| nothing | 5 of 5 | |
| the backlog pauses while a timer runs late | 2 of 3 | |
| heartbeats take the lock ahead of other work | 3 of 3 | |
| both | 3 of 3 | |
| `GOMAXPROCS` of 1 or 2 | 3 of 4 | |
| **a link lasts up to two leases more, while other traffic comes** | 3 of 18 | 1.6 to 6.3 s |
| **that, and the backlog's workers yield before each account or batch** | 0 of 12 | 0.8 to 3.5 s |
| those, and yielding for each account of a batch and each run of bodies | 0 of 6 | 0.5 to 1.9 s |

The rows were run one after another, on three virtual machines whose speed varied, and the round trip was logged in only six runs of the 18.

## Decision
We took the two in bold. The last row is no clear gain over the one above it, and yields in the catch-up's inner loops.

No change to scheduling can bound a heartbeat's wait, so the rule had to change: a peer from which frames keep coming is behind, and not gone (`lease.ends`).
Keeping a link is always safe, as leases run out by themselves, and clients then wait. A cut, a crash or a freeze stops all traffic, so they cost no more than before. A peer that can't hear us says goodbye after its own lease.
`twinlab scenario silence` still has a longest wait of 2.0 s.

**The price.** A healthy side's clients wait for a peer that is starved but running, for up to three leases, where they would have been served alone after one. And if a link fails one way, and then both ways just before the goodbye, they wait up to 1.25 s longer.

**Still missed.** A process that gets nothing done for 2 s, as one did in these runs, can't be told from a paused one. And most of these runs kept a few sessions for over 3 s.

Guessed wrong: *thousands of runnable goroutines.* The run queues that we sampled held a few dozen, and processes with 200 goroutines in all were 2 s late. And *one good run settles it*: on a shared machine the lock alone seemed to cure it, as it had got the quieter core.
