# Healing, measured and checked

## The problem
The fleet's number is the time from a host's death until every pair has two copies again, less the grace, over a plain copy's: at most 1.5, and 1.15 if we can. Meanwhile acks must stay under 100 ms at p99.
This page has the rig that measures that on one machine, what it found, and the stories. Its author wrote neither [the healer](healer.md) nor [the agent](agent.md).

## The rig
| question | chosen | not chosen, and why |
| --- | --- | --- |
| The network | Each host has a network namespace, and a switch in the lab's process carries its packets, of 9,000 bytes. That adds the round trip, caps each host both ways with a queue of 50 ms, and cuts any two addresses apart. | The lab's TCP forwarder: agents choose their own ports, and it has no queue to fill, so it would have hidden the seed's flood below. netem: this kernel has none. |
| The cap | 200 Mbit/s, with pairs of 75 to 750 MiB on the dead host. | 50 Mbit/s, as at first. The largest 1% of messages then take 40 ms to cross one link, and live mail took a tenth of it. |
| What a destroyed host does | Nothing: it is unplugged, and then killed. | Only a kill. The kernel's resets would tell everybody at once. |
| The plain copy | The survivors' bytes at the end of the grace, between the same hosts, all at once, on four streams each, with nothing else running. | To flatter neither placement nor the seed, the links' limit is printed too: the busiest survivor's host, or the site's spare width. |
| Separate machines | Each step is a command that leaves a file, and a report sums them up. | A service on each host. |
| Whose clients count | All pairs', and those of the pairs that were hit by themselves. | At 600 pairs the healthy would hide the rest. |

A delivery counts from when it was due, and an IMAP command from when it was sent. A session that was on the dead host is counted apart, as no server can help it. The hosts' word says when to stop the clock. The ledger is then checked on each side alone, byte for byte.
Each host's cores, link and threads that wait for a disk are sampled four times a second. On one machine a host counts as having one core.

## Where the time goes
`twinlab bench heal`: 16 pairs on 8 hosts, with all 32 sides, the lab and its switch on four cores of a crowded machine. Each pair gets about 4 deliveries and 15 IMAP commands a second.

| run | healing, less the grace | copy | over the copy | over the limit | ack p99: before; all pairs; those hit | commands over 3 s; lost |
| --- | --- | --- | --- | --- | --- | --- |
| The first, at 50 Mbit/s | 56.0 s | 37.3 | 1.50 | 1.57 | ; 406; 347 ms | 0; 0 |
| Before the changes below | 27.3 | 19.2 | 1.42 | 1.46 | 42; 253; 279 | 0; 0 |
| The same seed, after all but the grace's | 25.4 | 19.2 | 1.32 | 1.35 | 71; 108; 110 | 0; 0 |
| The same seed, after all | 22.7 | 19.2 | 1.18 | 1.21 | 48; **104; 129** | 0; 0 |
| Another | 16.7 | 13.9 | 1.20 | 1.71 | 47; **102; 117** | 0; 0 |
| Another | 22.8 | 18.5 | 1.24 | 1.52 | 45; 87; **106** | 0; 0 |
| The first seed again, with the seed's queue at 5 ms | 22.8 | 19.1 | 1.20 | 1.22 | 42; 92; **104** | 0; 0 |
| A drain | 13.4 | 5.1 | | | 52; 88; 90 | 0; 0 |
| An upgrade | 12.0 | | | | 44; **131** | 0; 0 |
| A silent site, and its return | | | | | 46; **180** | 0; 0 |

The drain and the upgrade deferred no delivery and renumbered nothing. The silent site had one page, and no side replaced. The run of 1.18, in seconds from the host's death:

| phase | half had ended it | 90%, and the last of four |
| --- | --- | --- |
| grace | 10.1 | 10.3 |
| placing | 10.2 | 10.4 |
| seed | 25.7 | 31.0 |
| seating | 26.1 | 31.4 |
| rebuild | 27.4 | 32.5 |
| safe | 27.5 | 32.7 |

| after the grace | computing | sending | on disk | waiting | for |
| --- | --- | --- | --- | --- | --- |
| the survivors' hosts | 22% | 60% | 2% | 35% | the largest pair 20%, a shared new host 9%, seating and rebuild 4% |
| the new hosts | 39% | 79% | 2% | 13% | the largest pair 6%, and all else |

The last pair was the largest: 448 MiB, which is 18.8 s of its link, and that is the limit. Its seed took 20.8 s beside the hosts' live mail. The other 1.9 s are fixed, and vanish in a healing of hours.
In the run at 1.71 of the limit, four like seeds went to three hosts. The limit takes it that they could have been split.

## What it found
| finding | before | after |
| --- | --- | --- |
| A seed's window doubled while its own disk stalled, to 18 MB on a path that holds 0.5, and the flood held up every pair on both hosts. Now it grows only while bytes arrive. | Acks of up to 1.8 s, for 7 s after the seeds began | Up to 0.16 s, for 1 s |
| The same flood put the survivor's stand-in out of use. In a story on a narrow line, in which the survivor then died, that lost mail. | 9 changes lost | None |
| A router named a dead side first for up to 3.5 s. Its second request now gets 1.2 s, not 2. | 5 deliveries past the first 3 s waited for a timeout of 5 s | None |
| Those together, in one run each with the same mail | ack p99 253 ms | 108 ms |
| A seed's queue is now a quarter of the round trip, from 5 to 10 ms. At 5 ms on a line of 80, the model's window swung, to a queue of 44. | ack p50 40 ms, p99 104 | 32 ms and 92, in the same time |
| Two refused meetings each waited a second for the next dial ([the agent](agent.md)). | 3.0 s from the seating to a rebuilt side | 0.8 s |
| The grace counted from the link's end, a lease late ([the healer](healer.md)). | 12.2 s for 10 | 10.1 s |
| A silent site whose other host was a spare had its side replaced. | | Held back |
| `fleet upgrade` straight after the package did nothing, and said that all was well. | | It waits for the agents |
| [HL2](bugs/HL2-a-blip-of-etcd-makes-a-healing-jump-by-millions.md): a blip of etcd at the seating. | 3 storms in 48 left a gap of 33 million | 1 in 17, which was the next row |
| The healer declared one side gone, and after a copy-only link the other too. The registrar then rightly refused to vouch. A declaration now lasts until the pair is safe. | Storm 23, twice | [HL3](bugs/HL3-going-on-from-a-side-that-was-declared-gone-jumps-by-millions.md) is **open** |
| [HL1](bugs/HL1-a-survivor-that-dies-in-the-rebuild-loses-its-flags.md): the survivor dies in the rebuild. | | Fixed since |

Wrong guesses. We first blamed the slow acks on the narrow link, and a trace of the window showed the flood. One delivery in an upgrade counted as deferred, but both sides' restarts had closed the lab's cached connections, which Postfix would have dialled again.
That is read from the logs, which show a side up at the time. The lab's own etcd hung at its end on a dead host's connection, as gRPC can't close one on a port that it shares with HTTP.

## The stories
`go test ./test/healing` plays six, and `-long` the rest, each with real agents, etcd with roles, the healer, a router and the ledger. The design's stories of a physical move have no counterpart, as nothing moves a disk.
`-storms N` adds overlapping faults by chance. Seeds 1 to 69 lost and doubled nothing. **Seed 23 still fails,** by the wide gap of HL3. The ledger is its own package, as `test/record`'s holds a test and its machines.

Horde's IMAP library, with 128 MB, synced on both sides after each of two healings of one pair. The gaps were about 66,000 UIDs each, and cost it 10 MiB. That was one run by hand, as CI has no Horde. The stories and the benchmark bound the gap at a million.

## Alerts
A hosted side's outage pages nobody by itself: the label `fleet_host` takes it out of those rules, and the healer pages for what it can't heal. If no healer reaches etcd, that is the one page.
To silence a side's alerts only while the healer says that it has the pair in hand would have let 600 fire when a site takes etcd with it.

## Left
- **The pairs that are hit miss the 100 ms,** by 4 to 30. Most of their slow acks come in the second in which the new side is rebuilt, and take up to 270 ms, as [a seed's own benchmark](seeds.md#left) also shows. We have not traced why.
  Here that second is a thirtieth of the healing, so it sets the p99. The aim of 30 ms is out of reach on this line, where an idle fleet has 42 to 48.
- A pair has one stand-in. When a site goes, the survivors whose stand-in was there have new mail on one host.
- When a site returns, all its pairs catch up at once, and for 1.5 s acks took up to 350 ms here.
- The console with hosts is only `twinbox up`'s. A side may not read the hosts' reports, so a real fleet's would belong to `fleet serve`.
- A lock needs etcd's majority. To lock on a server alone would need a rule for when that ends.

## A pair of ten million messages
**The question for a machine of its own:** the fleet's pairs held under 1 GB. With ten million messages in one, does any step of a healing outlast a timeout, stall the survivor's clients or lose anything? Filling it takes all of 32 cores for a quarter of an hour.

`twinlab bench heal --hosts 4 --pairs 1 --host-mib 6800 --mean 600 --rate 200 --sessions 40 --link-mbit 1000`, with the lab changed to fill 2,000 accounts and check them side by side. The busiest got about an eighth of the mail.
All ran on one virtual machine of 32 cores. **The stores were in memory,** as its disk was too small, so this says nothing of disks.

The first run had not healed after eight minutes, and was stopped: [DD1](bugs/DD1-retries-kept-a-large-account-from-healing.md). With that fixed, in one run:

| | |
| --- | --- |
| messages lost, doubled or wrong, of 10.1 million | 0; nobody was paged |
| seed; seating; rebuild; until safe, s | 89; 4; 167; 2 |
| that, over a plain copy of the 5,157 MiB in 45 s | **5.9** |
| a delivery: typical; p99; longest | 41 ms; **60 s; 66 s** |
| deliveries that one side refused; that neither took at once | **2,117; 264**, of 53,782 |
| commands over 3 s; that failed | **29; 27**, of 41,366 |
| the widest gap in UIDs | **4.9 million**, against the lab's bound of one million |
| a side's memory | 1.7 GiB at most |

**The figures in bold have not been measured again.** What the logs of both runs show:
- The few accounts of 300,000 messages and more were "too large to hold in memory", and were rebuilt message by message. We think that is most of the 167 s.
- The refusals and timeouts that we saw were the largest account's. The new side asks its peer about scripts for each delivery, and the answer waits for the account's lock.
  One account of that size shows both on a smaller scale, for [DD5](bugs/DD5-each-delivery-did-a-slice-of-the-rebuild.md). The slow commands may be [CR8](bugs/CR8-a-survivors-poll-took-a-round-trip-for-each-thousand-messages.md).
- The gap may be right: a busy folder's allowance grows with its recent mail, and that one had taken a million messages in thirteen minutes.
