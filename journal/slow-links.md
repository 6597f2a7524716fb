# Slow links

*Written for the first design: sending bodies before facts, and refusing a client behind a backlog, are gone from [the second](second-design.md).*

Over a capped link a catch-up should keep the link full, let live mail flow, and make an opened mailbox current at once.
On two machines, at aa537d4, it did none of these in the deep shape: at 80 ms the link was 36% full, and broke 36 times in three runs.
We looked for the causes on one machine, with the lab's wire and the
data in memory, by printing the link's rate and the slowest ack and open of each quarter of a second:

    twinlab bench catchup --shape wide --link-mbit 1000 --round-trip 80ms --messages 60000 --mailboxes 26000 --quiet 500ms --dir /dev/shm
    # deep: --mailboxes 333.  overload: deep with --link-mbit 200 --messages 20000 --opens 200

Each figure is one run, on eight cores that others were using. Before is 9480de4 and after is 1c1480a, which also has a new sweep.
Full is counted to the link's last byte. Most of these runs skipped the read-back; the four that made it found nothing wrong.

| | full, % | ack p99, ms | open p99, ms | opens repeated | breaks |
| --- | --- | --- | --- | --- | --- |
| 1 ms, wide | 97 → 93 | 212 → 29 | 263 → 40 | 0 → 0 | 0 |
| 1 ms, split | 88 → 95 | 156 → 41 | 271 → 69 | 0 → 0 | 0 |
| 1 ms, deep | 94 → 99 | 163 → 25 | 6,185 → 6,649 | 95 → 10 | 0 |
| 80 ms, wide | 80 → 87 | 279 → 195 | 416 → 320 | 0 → 0 | 0 |
| 80 ms, split | 67 → 79 | 367 → 195 | 649 → 391 | 0 → 1 | 0 |
| 80 ms, deep, `--opens 10` | 68 → 81 | 267 → 104 | 8,032 → 726 | 7 → 0 | 0 |
| 80 ms, deep | 69 → 86 | 1,456 → 105 | 10,327 → 5,007 | 203 → 16 | 1 → 0 |
| 80 ms, overload | 90 → 94 | 1,917 → 249 | 24,592 → 14,299 | 2,988 → 717 | 3 → 0 |

An uncapped split took no longer: 5.1 and 3.1 s with the shared window, against 5.7 and 4.6 just before it; and 2.5, 2.6 and 2.5 s with the rule for
late pushes, against 2.4, 2.6 and 3.0 without.

## What was in the way
- **Opened mailboxes shared the link equally with the sweep, on one connection.** Now both tracks share one window, and the sweep gets a sixteenth
  of it while anything urgent waits. More than 1 MiB of urgent bodies in flight spill onto the four bulk connections. A body is given to a track only
  once the window has admitted it, or one that a client wants would wait behind the starved sweep.
- **They took turns, so all were late.** Now the shortest request goes first. We first let requests age, by 10 ms for each body, so that none could starve.
  Under overload all the long ones were then overdue, and a short one had to wait for them all. A backlog is finite, so starving is only waiting.
- **Live mail got a fifth of the link.** We took the 2 s acks under overload for that ageing, and removing it cured nothing. The wire, like a router with
  fair queues, shares by connection, and pushes have one of five: 40 Mbit/s, for 50 of live mail. Now pushes that are over a round late use up the window,
  and the three breaks went. The ping also left the pushes' connection, where it had measured their queue and so let it grow.
- **Home counted itself joined once it had sent its verdict**, though up to 4 MiB of bodies were still to cross ahead of it. A client that waited there ended the
  link, and a delivery waited out the lease. Both now go by the verdict's acknowledgement. Under overload, ack p99 fell from 1,837 to 272 ms.
- **An opened mailbox stopped the sweep.** As its backlog shrank, each of its bodies looked like its last, and it filled the window of joins by itself: 72% full, against 84.
- **An account's window of 16 MiB** allowed a large mailbox 430 Mbit/s at 80 ms. It is now 64 MiB.

## What failed, or wasn't worth it
- **A window of 4,096 changes** (8a945aa) took deep at 80 ms from 72% to 86%. But other accounts' rounds queue behind it, and at 80 KB/s that broke the link:
  `TestALargeRebuildLeavesTheLinkToOthers` failed 9 times in 20. It is 1,024 again. Since changes now follow the sweep, that costs 0.3 s in 14.
- **Doubling the window while the rate rises** filled the link 0.1 to 0.2 s sooner at 80 ms. On a real path TCP's own slow start is likely to take that back.
- **32 offers at once**, not 16, saved 0.1 s in 13, which one run can't tell from noise.

## What is left
- **At 80 ms these short runs aren't 90% full.** From 1.5 s until the sweep ends the link is at 99 to 100%, but for a round trip in every 8 s, when it was
  measured. Meeting takes 0.5 s, the window's opening costs 0.6 s, and the last joins 0.5 s. The lab then often needs another 1.3 to 1.7 s to see that it is over.
  At twice the size (942dbb9), `link_full_percent` was 91 for wide, 90 for deep and 78 for split, whose run lasts 13 s.
- **Deep's slowest opens take seconds.** Its largest mailbox is 2 s of the whole link, and under overload the largest are served last.
- **An open takes two or three round trips**, one of them to ask for the bodies. The sender could push them with the changes, if it knew which had been swept.
- **A client can still end a link that is moving**: if it has changed something and waits for home's first verdict to be acknowledged, or if
  the link is so slow that the first 1 MiB of urgent bodies takes most of its patience.
- **The wire ends TCP at each side**, so none of this shows TCP's window or its losses.

## Over real TCP
[two-machines.md](two-machines.md) has the set-up and the results. All of this is at 80 ms and 1 Gbit/s.

- **Deep's last quarter ran at two thirds of the link.** Clients had by then pulled most of each offer's bodies, and six offers at once left too little in flight.
  A long link now has up to 16. Five runs before took 83 to 89 s; three after took 81 to 84, and one 133, with 6% of its bytes resent. It did nothing for wide or split
  (before: 79 and 102 s; 52 and 54). A short link keeps six: more would take all of the slots that joins also fetch bodies with, which we have not tried there.
- **Split was 70% full.** We suspected the window's slack, as the peer's reports queue behind its own backlog. With half a round trip of it, a backlog of half
  the size took 23.0 s, against 28.5; with a send buffer of 16 MiB, 34 s. The next section has the cure.
- **Six runs timed out in the read-back,** on 15 mailboxes in all, which were therefore not checked; two of them were at 2 ms, and took 74 s. It was the relay's path:
  128 fetches overran it, and TCP backed some connections off seven times running. On b itself, 128 at once never waited over 0.2 s. With the relay's answers
  paced to 100 MB/s, none of 16 runs timed out. A relay also needs `net.ipv4.tcp_tw_reuse`, or it runs out of ports.

## A window that goes by the queue
We printed the window's state four times a second, beside `ss -ti`, on four pairs of machines at 80 ms. The link idled in four ways.

- **The first round trip was measured as 270 ms,** behind TCP's slow start, and stood for 8 s: a window of 37 MB, all in front of live mail. Now eight pings go in each round, and the least counts.
- **Emptying the link to measure it** cost 2% and more. That is now done only if no ping has found it empty for 8 s.
- **Connections took turns,** so one that had lost a packet, or that BBR had stopped to measure, soon held the whole window. A frame now goes to the one with least in flight.
- **In split both directions swung between 50 and 130 MB/s, twice a second.** BBR never leaves its start-up on a connection that we hold back, and sends whatever
  it is given at three times the rate. So each stall ended in a burst, which overflowed the path's queue and made the next stall. Now we pace.

The window is what was in flight at a ping, scaled so that the ping would have queued for just the slack. Only the way there counts, by the peer's clock, so late reports
enlarge the window and not the queue. These are single runs of split with 180,000 messages, in 80,000 mailboxes (*) or 20,000. The pairs differ by more than some rows do.

| | seconds | ack p99, ms |
| --- | --- | --- |
| Before* | 32.1 | 666 |
| Half a round trip of slack* | 26.1 | 783 |
| By the queue one way* | 28.5 | 503 |
| That on eight connections | 31.8*, 31.2, and 26.2 with half a round trip of slack | 739-853 |
| On four, least in flight first | 26.4, 28.9 (on six, 27.7) | 550 |
| Paced at a window in the least round trip | 26.0 | 467 |
| Paced at a window in the mean round trip, as TCP is | 26.0, 25.2 | 477, 411 |
| Paced at 115 MB/s; at 130, set by hand | 25.4, 29.8; 23.5 | 413-627 |
| Paced at 1.10 times the best rate of eight rounds | 23.4 | 353 |
| **At 1.05 times that** | 22.6 | 352 |

We stopped a server during the read-back of the runs of 29.8 and 23.5 s, so 31 and 52 of their mailboxes were not checked. With 16 connections the lab never found the link silent, for their keepalives.

**What it costs.** At 2 ms split's acks and opens are slower, as both directions now have a queue: p99 112 and 233 ms, against 82 and 137. With no cap, alternating on one machine, split took
3.5, 3.8 and 7.6 s against 3.5, 3.8 and 4.1, and wide 4.5, 5.3 and 5.8 against 4.2, 4.6 and 5.1. On another, split took 6.0 to 7.8 against 9.6 to 11.8, and on a third 5.2 to 7.6 against 4.8 to 5.7.
Those machines' speed changed from run to run, so a small cost could hide there. Under overload (the first table's last row) ack p99 was 311 ms against 282.

**Deep, at half the size,** took 40.1 and 39.8 s at 80 ms; and 36.7 and 39.1 at 2 ms, against 36.9 before. One pair of machines was poor with either window: before, 56.7 s at 80 ms
and 44.8 at 2 ms; after, at the full size, 135 and 104. So on a path that stalls and loses packets the new window may be the worse, and we don't know why. We suspect that the pace
can't make up for a gap. Wide, with 120,000 messages at 80 ms, took 28.4 s before, 28.8 with half a round trip of slack, 29.3 by the queue on eight connections, and 28.1 on four with least in flight first.

**What is left in split is its ends:** 1.5 s to meet and fill the link, and 3.5 s of joins after the last body, with b's six cores 80 to 90% busy. Three times the window of joins didn't shorten that (23.9 s*).

## The last runs
Link full, in %, for 11 GiB. Each column is on other machines, so only large differences mean anything. Near is 1.5 or 2 ms.

| | before that window (b455508, 814f80d) | with it (a736fb1) | 82a5a40 |
| --- | --- | --- | --- |
| near, wide | 96, 95, 75 | 96 | 95, 94, 53 |
| near, split | 79-81 | 86 | 87, 86, 52 |
| near, deep | 97 | 70 (a poor pair) | 96, 95, 95 |
| 80 ms, wide | 87-89 | 93, 90 | 93, 90, 89, 85 |
| 80 ms, split | 68-72 | 82, 81 | 84, 80, 62 |
| 80 ms, deep | 84-87, 55 | 92, 54 | 90, 85, 82, 48 |

Before that window, 19 GiB of wide took 127 s near and 139 at 80 ms, as the formula said to within 3 s. With the slow disk, 3.7 GiB took 59 to 60 s, with acks of 153 to 219 ms at the median;
now it takes 64 to 66, with 42 to 63 ms.

**A poor pair turned up again,** and got half the link even when near. Between its runs, four plain TCP connections got 96% for 8 s. So we can't blame the path alone, and this is the first thing to look at next.

**Ten of 17 runs at 80 ms failed on a client's connection to b,** four in the read-back and six while split's backlog was being delivered, on all six pairs but one. None of the 12 near runs did; they have 128 connections, not 1,000.
We watched the sockets in five of the ten. In each, TCP had backed connections to or from the relay off seven or eight times running, which is about the 60 s that the lab waits.
Two servers whose deliveries had timed out had no goroutine stuck afterwards. So we take it for the relay's path again, but have not shown that by running without it. Pacing the relay's answers wasn't enough.
