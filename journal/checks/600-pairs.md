# 600 pairs, with the second design

Run by the author of the benchmark, of [the router's changes](../fleet.md#what-a-router-costs) and of [the link's reprieve](../starved-links.md), so it is no independent check.
[twinlab's manual](../../cmd/twinlab/README.md#a-fleet) has the commands, and [earlier-runs.md](../earlier-runs.md#a-fleet) the main figures.

**Machines.** 60 virtual hosts of four cores with 20 servers each, but that one gave ten of its servers to a 61st. Three etcd members with TLS held 3 million accounts. Each of 12 load machines ran a router, a Postfix and an nginx.
The network ran through tunnels that took 15% of a host's cores, an fsync is cheap there, and hosts differ in speed by up to a factor of two. Passwords were plain, and nginx sent no PROXY header.

**Load.** 25,000 deliveries and 1,200 sessions a second, with 5% of the routed ones through Postfix or nginx. Two deliveries a second for each pair name their side, to time the lag. In the runs with faults, so does one more, whose inbox is then listed on both sides.

## With faults
240 s of mail of 16 KiB. One host's disk (ten servers) was held to 400 operations a second. 10 s later four hosts were cut off from the other servers, and 15 s after that one lost its power. 10 s later another was destroyed, and replaced by an empty machine.
All were repaired two minutes after the cut. In the end every host was cut off from every other, and each side was read alone. Both runs had the same seed, and began with empty servers; in the second the faults came 18 s later.

| | 721c47c | 8e64427 |
| --- | --- | --- |
| messages, all right on both sides | 6,004,164 | 6,004,126 |
| through Postfix; sessions through nginx | 277,999; 14,279 | 278,677; 14,273 |
| accounts moved; sessions that a move ended | 567; 5 | 572; 10 |
| links ended with no fault, by the servers' logs; by twinlab | 0; **1** | 0; 0 |
| deliveries that a healthy side left unanswered for 5 s | **1** | **11** |
| other deliveries or sessions of over 3 s on a healthy side; the longest | **654; 8.5 s** | **1,063; 12.4 s** |
| messages seen under a new UID; the most UIDs of one | 14,695; 2 | 14,636; 2 |
| ack p99 in the worst ten seconds: at the cut; after the repair | 1.2 s; 1.8 s | 0.8 s; 2.1 s |
| the last pair is safe, after the cut's end | 17.6 s | 20.8 s |
| the same after the power cut, and the new host, from when all its servers listened | 5.8 s; 14.7 s | 4.5 s; 8.2 s |

Both runs **failed**, by the rows in bold. No linked side lacked mail that its peer had acknowledged, and Postfix deferred and bounced nothing.

- **The waits** all began within 17 s of the repair, and 95% were on the four hosts that had been cut off. A host was over half busy already, and those then had twenty catch-ups each. This is a known failure. The sender took each unanswered delivery to the other side.
- **The link that twinlab counted** did not end: the logs show one link, made within that very second. `/metrics` read whether there was a link and how many there had been at two moments. It now reads both at once.
- **Postfix kept a message for 217 s** in the first run, as it waited for the destroyed host's answer. It would have waited ten minutes, so we ended that connection by hand, and it went to the other side at once.
  `deploy/postfix-main.cf` now gives up after a minute, and in the second run Postfix did so twice by itself.
- **The console** showed exactly the 120 broken pairs as critical and the ten slow ones as lagging ([picture](../../docs/console-fleet.png)). The first look took 5.6 s, as it waits for sides that can't be reached.
  Of a pair that is cut off it counts only the side that it can reach.
- One move was told, for a moment after its server's restart, that the other pair had not proved its key. It went on by itself.

A rehearsal with 200 pairs at a5c470c found [the dropped links](../starved-links.md). Its 1.9 million messages were right too.

## Calm, at 600 and at 20
At 721c47c, in runs of 45 s with mail of 32 KiB. First the fleet of 600 made three. Then 24 of its hosts became twelve new fleets of 20 pairs, each with a directory and a router of its own, and made three more.
Two of those missed the start of their third. Every message was right, no link ended, and nothing was refused.

| | 600 pairs | 20 pairs |
| --- | --- | --- |
| a server's CPU on those 24 hosts, % of a core | 9.7; 9.7; 9.7 | 9.6; 9.6; 9.6 |
| the same, idle | 1.6; 1.7; 1.6 | 1.4; 1.4; 1.4 |
| ack p50, ms | 19.6; 19.6; 14.3 | 18.1; 18.9; 15.8 |
| ack p99, ms | 220; 229; 199 | 173; 195; 184 |
| its range, by load machine | 121 to 347 | 31 to 327 |
| lag p99, ms | 66; 66; 54 | 49; 57; 55 |

So a pair costs the same in either fleet. We put the tail down to the hosts: in 20 s of the last large run they were 11 to 52% idle, and had up to 37% of their time stolen by their own hosts.

**Miss: calm acks are far slower than the first design's 11 ms**, or the 70 ms that others measured for it. Part of that is ours. Ten pairs on one machine of six cores, with no tunnel and no router, took turns on two such machines:

| | 8838bd6 | 721c47c |
| --- | --- | --- |
| a server's CPU, % of a core | 6.5; 6.2; 6.2 and 7.3; 7.5; 9.3 | 9.1; 8.5; 8.9 and 10.8; 10.5; 10.7 |
| its memory, idle; busy, MiB | 47; 82 | 57; 94 |
| ack p99, ms | 8.4; 6.4; 5.6 and 7.7; 11; 68 | 9.1; 6.0; 20 and 12; 10; 14 |

At this rate a server takes some 40% more CPU than it did. We have not found out where that goes; it now also writes a mail log and a second copy of each change. Twenty servers no longer fit well on four cores.
In the rehearsal each had also set aside nine logs of 36 MB within four minutes.

## The routers
One router loaded the directory in 6.3, 13.1 and 7.5 s, in turn with 8838bd6's 30.6, 29.2 and 27.5 s. When all twelve started at once, they took 5 to 30 s; by our guess the slow ones shared an etcd member.
Idle, each took 3.5 to 4.8% of a core, on average, and about 520 MiB.
