# The line for joins

**The problem.** In a full day's catch-up, 7,500 sessions move to the returning side within two seconds. Each needs its account joined first. The longest waited 7.5 to 10.7 s, and deliveries 2 s at p99. A fifth of the day shows none of it.

**How we knew.** Probes summed, for each quarter of a second, what calls waited for. All the slow ones came in the first four seconds.
- About 9,000 urgent joins take 60 to 70 CPU seconds, beside 10,000 commands a second on cold caches. No order of work makes that fit into two seconds.
- They all began at once. Up to 4,500 goroutines were in steps, and 2,000 waited for a core. So each of a client's five or six exchanges, and each of a delivery's, queued behind the whole crowd.
- The peer's signals passed from one goroutine to another through a channel with no buffer. On busy cores that allowed 4,000 a second, so receipts were 1.2 s late.

## Options
| option | longest command; open; move, s | ack p99, s | |
| --- | --- | --- | --- |
| Less work for each join, alone | 2.5 to 3.3; over 3; over 3 | | |
| Signals are heard on the goroutine that reads them | 1.3 to 2.9; 3.0 to 3.7; 3.8 to 6.5 | 0.7 to 1.7 | Kept. |
| And a line | 0.9; 2.6; 2.5 | 0.25 | Chosen. |
| [The rush](the-rush.md)'s places for commands | | | A command that waits for a large account would hold one. |
| A gate before every step, on both sides | | | Not built. A side can't tell which of its peer's messages a delivery waits for. |

These are single runs on a noisy host. [Where the time goes](where-the-time-goes.md#the-dense-pair) has quiet ones. The line is still too slow on slower cores: [DD2](bugs/DD2-a-crowd-waits-for-its-joins.md).

## The decision
A call that would begin an urgent join first takes a place, in order of arrival, and the join frees it. That bounds every queue further on, on both sides, with no change to the protocol: the call only comes later.
Deliveries, accounts that have joined or are wanted already, and a pair that is current pass it by. While anybody waits, batches and bodies that no client waits for pause on that side.

**Places lapse,** so that 2,000 clients a second get through whatever the joins take. The first line had four places for each core, for 200 ms, and on a full link it made clients wait four times as long as none ([DB3](bugs/DB3-the-line-for-joins-slowed-a-narrow-link.md)).
A line that holds only while the cores are short would be better. But it is the peer's cores that are short, and no signal says so.

## What is left
The last client waits for all the joins ahead of it, at about 2,100 a second where both sides and the load share 32 cores. On a host that took a fifth of those cores, and paused them for seconds, waits were 4 to 12 s with the line, and 8 s without.
