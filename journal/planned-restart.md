# Waits after a planned restart

*Written for the first design: going on alone behind a backlog is gone from [the second](second-design.md).*

As a peer came back from SIGTERM to a backlog, clients of the other side waited 1 to 2.2 s, where 1 s is allowed. We printed each slow command's
states, and the ferry's window four times a second. There were three causes.

## The window was made for a fast link
It always allowed 1 MiB on each track, in frames of up to 512 KiB. That is half a second of 4 MiB/s, and the lab's wire gives the pushes' connection a fifth of the link.
Pushes crossed at 70 KB in a quarter of a second. The megabyte is now a **burst**: what crosses in 32 ms, from 128 KiB to 1 MiB, measured by how long frames take. A frame is a quarter of that.

The longest wait in `TestABacklogOnANarrowLinkHoldsUpNoOtherAccount` (2 MiB/s, 80 ms):

| | seconds |
| --- | --- |
| Before, one run | 2.8 |
| A burst by the link's speed, and the fixes below that it needed; 20 runs, as in the next rows | 0.76 to 1.07 |
| A push that is 100 ms late stops the backlog | 0.59 to 0.72 |
| Only a frame's worth of urgent bodies shares the pushes' connection | 0.49 to 0.53 |

What went wrong on the way:
- **Starting at 128 KiB** cost a long, fast link 0.25 s. It starts at 256 KiB, and no push is late before the round trip is known.
- **A narrow, long link stayed two thirds empty.** A burst has one ping, with nothing ahead of it, so the window never grew. Frames now tell the gauge too (`TestANarrowLongLinkIsFilled`).
- **Workers took turns frame by frame,** so none came free for a short request. The oldest urgent job now goes first. For bulk that let a slow offer hold up the rest, so bulk still takes turns.
- **Urgent bodies gave way to the delivery that waited for them,** once a crowd was smaller. That rule is back at 1 MiB. It has no test; the worst ack at 200 Mbit/s fell from 0.66-0.96 s to 0.31-0.42.

## A little backlog was joined at once
Up to 4 MiB counted as crossing in a moment. A side that has joined can't serve alone, so its clients waited for all of it: up to 2.8 s at 4 MiB/s.

| option | |
| --- | --- |
| Let "little" follow the link's speed. | Not built. After a partition it would show stale mail, and promote, in more cases. |
| If the peer was only away, join once it has the backlog. Meanwhile go on alone, but only if nothing of the peer's is still to come. | Kept. Those waits are 0.4 s, and nothing stale is shown. By our count it costs a round trip where the peer is home, and none otherwise. |

## Shortest first starved deliveries
As the link comes up, each delivery pulls in its account's backlog, if that is under 256 KiB. Together they can be more than the link carries, and the longest waited until the rush was over.
Requests for up to 512 KiB now keep their order, and the rest go by size. At first one large live message then waited behind every smaller backlog, for a whole lease; so a body counts as 64 KiB at most
(`TestALargeLiveMessagePassesOpenedBacklogs`). At 100 Mbit/s the worst ack fell from 2.0 s to 0.7-0.9, and p99 rose from 0.2-0.6 s to 0.6-0.8.

## Before and after
`twinlab bench catchup`, with the data in memory, on 12 cores of a shared machine. Rows marked * were measured before the last section's change.

| | catch-up, s | worst ack, ms |
| --- | --- | --- |
| `--shape wide --link-mbit 200 --round-trip 10ms --mailboxes 2000 --messages 21600 --live 1200 --mean 8192` | 5.99, 5.99, 6.11 → 6.03, 6.02, 6.11 | 2,002, 2,002, 2,007 → 194, 166, 233 |
| wide, 1 Gbit/s, 80 ms, 15,000 messages* | 6.09, 6.05, 6.63 → 4.99, 6.30, 6.11 | 247, 249, 401 → 245, 242, 248 |
| deep, the same | 5.02, 6.18, 5.05 → 6.06, 6.07, 6.17 | 228, 426, 285 → 209, 246, 324 |
| deep, earlier* | 6.24, 5.97, 6.15 → 6.08, 6.02, 4.92 | |
| split, no cap, 40,000 messages* | 1.47, 1.42, 1.47 → 1.60, 1.42, 1.38 | 132, 87, 99 → 117, 86, 93 |

At 80 ms both builds take either 5 s or 6, so a small cost could hide there.

On separate machines, another check gave four trios two SIGTERMs each, as in [run 14](checks/separate-machines.md#the-check-after-that). With the first two fixes, 20 commands took 1.1 to 1.64 s.
Once urgent bodies had stopped giving way, three did (1.22 s). With short requests in order (f89d824), the longest wait was 0.45 s.

**What it costs.** On the fake clock, with live mail at 62% of 1 MiB/s, catching up takes 8 to 33% longer. Messages of 3 MB take 15% longer on a long link, which we put down to that wire's
16 packets for each connection. In 144 restarts on poor links, the side that had stayed up refused clients in none, against 36; the returning side in 45, against 40.

## What is left
- **On a link of 256 KiB/s and 250 ms, heartbeats still queue behind the first bursts** for a whole lease. The link ends, and in 6 of those 144 restarts mail was renumbered (8 before).
  With the least and first bursts at 128 and 128 KiB it was 2, at 64 and 128 none, and at 32 and 128 it was 3; each refused more clients of the returning side (55 or 56, against 49).
  That is one run of each, and looks like chance at the edge, not a cure. So we kept 128 and 256.
- **A rush that the link can't carry** in a second still makes deliveries wait that long. The only other way is to acknowledge them from one disk.
- **If the returning side has over 256 KiB of its own,** the other waits for that, and for its own little backlog.
- **A rebuild under a flood is as fast as the link.** At 4 MiB/s the link was 98 to 100% full throughout, and at 80 ms 86 to 100%. Live mail took a quarter of it. So the 60 s are [L7](../docs/promises.md#the-limits)'s.
