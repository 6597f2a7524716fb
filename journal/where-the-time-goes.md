# Where the time goes

The main job at the largest size that we could have, beside the least time that its hardware needs. **A fleet's healing is near its limit. The dense pair is not,** and a site's return found a fault that no smaller run had shown.

| | took | the limit | over it | machines were |
| --- | --- | --- | --- | --- |
| 600 pairs on 60 hosts; one host is destroyed | 38.1 s, beside the grace | 30.1 s | 1.26 | sending, and then waiting for the two largest pairs |
| The same fleet; a site returns after a minute | 320 s; after the cure, 16 to 48 | about 5 s | 60; 3 to 10 | waiting for the directory |
| The dense pair, after six hours of a working day | 22.3 s | about 8 s | 2.8 | computing |

## A fleet of 600 pairs
**The questions for separate machines,** as sixteen pairs heal on one: with 600 pairs on 60 hosts, do twenty seeds add up, or do they meet at some host or in the directory? And how does the directory bear a site of 600 sides going and coming back?

At 13a44352: 60 virtual machines of four cores in two sites, 20 ms apart, each held to 200 Mbit/s towards the other site; three for etcd, and six for the routers and the load. That was 2,400 deliveries and 9,600 IMAP commands a second, with a ledger. Their processors differed, and their traffic went through tunnels that used their cores.
**The pairs were not of 10 TB:** the machines had 24 GB free. The dead host had 19 sides of 156 to 719 MiB, 5,886 in all. The commands are `twinlab heal`'s. It is one run.

### A host is destroyed
The limit is the largest pair's 718 MiB through one host's link. A plain copy of the same bytes between the same hosts took 30.5 s, so the healing took **1.25 times a copy**.

| phase | half of the pairs had ended it, s | 90% | the last | its median length |
| --- | --- | --- | --- | --- |
| grace (20 s here) | 20.6 | 20.7 | 20.7 | 20.6 |
| placing | 20.8 | 21.0 | 21.0 | 0.2 |
| seed | 34.5 | 54.3 | 54.6 | 13.9 |
| seating | 35.2 | 55.1 | 55.6 | 0.7 |
| rebuild | 36.1 | 57.0 | 57.3 | 0.9 |
| safe | 36.2 | 57.2 | 58.1 | 0.1 |

| after the grace, until 90% were safe | computing | sending | on disk | waiting | for |
| --- | --- | --- | --- | --- | --- |
| the survivors' hosts | 44% | 45% | 14% | 31% | other hosts' seeds 26%; all else 5% |
| the new hosts | 46% | 45% | 14% | 31% | other hosts' seeds 25%; all else 6% |

The first three columns overlap, and the computing includes each host's twenty live sides.

| single requests meanwhile, ms | typical | slowest 1% | the same before the fault |
| --- | --- | --- | --- |
| a delivery, to any pair | 30 | **145** | 29; 308 |
| to a pair that was hit | 29 | **207** | |
| an IMAP command | 2.7 | 53 | |

**The seeds add up.** Nineteen hosts sent to nineteen others, and no two shared a link. Nobody was paged, and none of 646,087 deliveries and 58,675 other changes was lost or doubled. 1,265 messages were renumbered.
**The last were last for having more work:** two pairs of 718 MiB, 2.8 times the median, whose seeds took 33.7 s beside their hosts' live mail. One of 263 MiB took 20.8 s where 11 would do, as it began late; that is not traced.
The acks' target of 100 ms is missed, but it was before the fault too, when the load had only just logged in.

**What stands in the way:** a pair has one survivor, so its seed can't leave faster than that host's link or disks. Spread evenly over the site's 29 links, the same bytes would take 8.5 s. So the cure is pairs of like size, and not more speed.

### A site goes, and comes back
While it was silent, nothing was replaced, and there was one page. Nothing was lost, of 1,573,584 deliveries. But on its return the directory stayed overloaded for 320 s, with acks of 4.5 s at p99, and 4,699 deliveries that both sides deferred.
The limit is an estimate: a pair that had the directory was current in under a second. See [a crowd at the directory](a-crowd-at-the-directory.md).

The same was run again with that cure, at a43f8b1f, on new machines and with no host destroyed first.

| after the return | before | with the cure |
| --- | --- | --- |
| half of the pairs were safe, by `fleet plan`, s | 300 | 5 |
| 90%; all | 315; 321 | 10; 16 |
| the last was safe for good, by the lab's watcher | 320 | 48 |
| ack p99, from the cut until then, ms | 4,550 | **915**, and 536 before the cut |
| deliveries that one side deferred; both | 59,523; 4,699 | 4; 0 |
| changes lost or doubled | 0 | 0 |

We did not trace which pair was unsafe again between 16 and 48 s. The refusals came in the first four seconds after the return.

**Making the fleet is slow.** `pair add` took 0.55 s each, one after another. Six at a time they took 3.5 minutes in all, but the certificates took over six, and the healer paged `no_survivor` for pairs that were waiting for theirs.

## The dense pair
`twinlab bench catchup --shape day --full --depth 10 --mean 2048 --round-trip 20ms --timeline FOLDER`, at e962f4f5 and in turn at aa152845 (1.3.0), on 32 quiet cores that both sides and the load shared. Every mailbox was right. These runs left out the check of deleted mail, which takes four minutes; it passed in the runs further down.
The tables have the better of two runs. The other was safe in 23.8 s, with acks of 530 ms at p99 and a longest wait of 3.7 s. 1.3.0 ran once, between them.

| the limit | counted as | s |
| --- | --- | --- |
| the disk | a plain copy of the 2,473 MiB | 1.5 |
| the cores | 5 million changes at 23 µs, which is what reading and writing their rows and bodies takes with no rules; the clients' 7 cores meanwhile; their 60 CPU seconds of urgent joins; and 0.6 s to start | **about 8** |

| phase | half was done, s | 90% | all | in 1.3.0 |
| --- | --- | --- | --- | --- |
| starting side b, and linking | | | 0.6 | 0.7 |
| the changes, until current | 12.7 | 19.3 | 20.8 | 18.9; 27.9; 31.0 |
| checking the bodies, and deleted mail, until safe | | | 22.3 | 39.8 |

| of 32 cores, on average | computing | on disk | idle | CPU for each change, ms |
| --- | --- | --- | --- | --- |
| now | 23.0 | 1.6 | 7.2 | 0.100 |
| 1.3.0 | 24.1 | 0.7 | 7.0 | 0.184 |

| CPU seconds that the profiles caught | a | b |
| --- | --- | --- |
| all | 185 | 262 |
| the catch-up's batches of steps | 24 | 52 |
| steps for the peer's other messages: urgent joins, and live changes | 24 | 40 |
| the attached clients' commands | 30 | 45 |
| sifting the offers of bodies; storing those | 18 | 15 |
| Pebble's compactions | 14 | 21 |

| single requests, ms | typical | slowest 1% | the slowest | in 1.3.0 |
| --- | --- | --- | --- | --- |
| a delivery | 38 | 300 | 564 | 36; 1,710; 2,390 |
| an attached session's command | 1.7 | 306 | 800 | 2.6; 1,709; 3,436 |
| opening a mailbox | 66 | 2,253 | 2,707 | 53; 2,796; 4,560 |
| a move to the other side | 1,004 | 2,564 | 2,701 | 1,774; 4,664; 5,732 |

**The tail** is now 1.5 s, in which side b looks through its index for the bodies that it awaits. **The last clients were last** for waiting in [the line](the-line-for-joins.md) behind the others.

### Against the targets
The time for this work ended with these. Each is over 1.3.0, in turn on one machine.

| | must | quick cores | slower, reserved cores, three runs each |
| --- | --- | --- | --- |
| a fifth: safe; CPU | 0.6; 0.75 | 0.57; 0.60, once | **0.78; 0.83** |
| the day: safe | 0.6 | 0.56; 0.60 | |
| its longest wait, s; its ack p99, s | 3; 0.5 | 2.7 and **3.7**; 0.30 and **0.53** | |
| `split` at 20 ms: safe, s; ack p99, ms | no worse | | medians of 2.25 and 78 in seven runs, against 2.22 and 92 in nine. Runs ranged from 1.7 to 2.7 s. |
| `steady`, a second | no worse | | 9,524; 10,623; 10,643, against 9,955; 10,313; 9,975 |

We did not trace why a fifth gains less on the slower cores. The tail fell there as planned, from 1.6 s to 0.6, but the time until current only by a twelfth.

### Each change by itself
Each build has the changes above it, and began from a copy of one backlog. The machine was slower, and its host made the cores wait for about a twentieth of the time, and in the run with a * for far longer. **So only the first step and the garbage's stand out from the noise on the clock.** A fifth has two runs, and the day one.

| | a fifth: safe, s | CPU, ms | the day: safe, s | CPU, ms | ack p99, s | longest wait, s |
| --- | --- | --- | --- | --- | --- | --- |
| 63ba4bd3 | 7.3; 8.9 | 0.129; 0.155 | 46.7 | 0.205 | 1.8 | 8.0 |
| [the bin's records cross](bin-records-cross-with-deletions.md): from current to safe falls from 10 s to 3.4 | 6.6; 7.3 | 0.120; 0.133 | 44.5 | 0.198 | 3.2 | 11.9 |
| [one pass for a join](a-backlog-is-read-once.md) | 6.1; 6.4 | 0.110; 0.115 | 45.4 | 0.199 | 4.1 | 14.7 |
| one pass for an offer | 6.0; 7.9 | 0.107; 0.133 | 40.8 | 0.183 | 2.2 | 8.0 |
| less collecting of garbage, for 2 GB more memory | 8.5; 7.3 | 0.127; 0.124 | 33.7 | 0.148 | 2.4 | 8.3 |
| signals with no hand-over | 9.9; 6.3 | 0.154; 0.110 | 34.8 | 0.151 | 1.8 | 8.2 |
| a quicker start, and awaited bodies in parts | 6.1; 6.4 | 0.105; 0.111 | 55.0* | 0.196 | 2.4 | 9.9 |
| the line, with probes, and larger levels in Pebble | 5.8; 6.5 | 0.106; 0.105 | 35.1 | 0.160 | 0.8 | 6.6 |
| not kept: and memtables of 64 MiB | 5.5; 5.3 | 0.098; 0.098 | 30.9 | 0.140 | 0.6 | 6.2 |
| not kept: twelve workers, none ever withheld | 5.0; 5.3 | 0.094; 0.098 | 32.0 | 0.149 | 0.9 | 7.3 |

With the host's waits at their worst, two full runs of the last builds failed: an open took over a minute, and the catch-up had hardly moved after two. We did not run 1.3.0 there.

### Past the day
| one run each | |
| --- | --- |
| The day as a partition (`day-split`) | Safe in 36.5 s, and every answer right. Deliveries took 1.0 s at p99, and a move up to 8.5 s: [DD2](bugs/DD2-a-crowd-waits-for-its-joins.md). |
| Side b, then a, then b is killed in the day's catch-up | Every mailbox and all 570,000 deleted messages were right. A first run lacked 100,209 of those; its disk was 74% full or more, near where deleted mail gives way, and its logs were not kept. |
| A pair of ten million messages heals | Nothing was lost, but [it found one bug, and waits of a minute](healing-measured.md#a-pair-of-ten-million-messages). |

### What stands in the way
- **The profile is flat.** The batches are a sixth of the CPU, so a second way to merge would gain little. Clients take as much again for as long as it lasts, and the urgent joins, which share no commit or iterator, nearly as much.
- **Side b's lookups go through 11 to 25 tables.** Memtables of 64 MiB save an eighth of the time. They were not kept, as the room that a full disk holds back for Pebble's logs follows their size.
- **Seven cores idle,** as late acks withhold five of the eight turns. Twelve workers that give way less made a fifth of the day about a tenth quicker. But the ack p99 of `split` went from 75 to 84 ms to 80 to 122, in three runs of each of three ways.

### Before that, in 1.3.0
**The question for a machine of its own:** at full size, with nothing else on its 32 cores, is the catch-up bound by the cores, the disk, the link, or by waiting? A fifth of the day can't say, as its metadata fits the caches.

`twinlab bench catchup --shape day --full --depth 10 --mean 2048 --round-trip 20ms --timeline FOLDER`, at f22e9421: 5.2 million changes in 100,000 accounts, with 15,000 sessions that send 10,000 commands a second. Every answer was right.
**The machine's host gave it only 26 of its 32 cores, and slow ones.** A fifth of the day took 23.8 s there, and 6.6 to 7.2 on reserved cores. So trust the shares more than the seconds. It is one run, with profiles being taken.

| the limit | counted as | s |
| --- | --- | --- |
| the disk | a plain copy of the 2,477 MiB | 2.8 |
| the cores, for the bytes alone | 0.2 ms for each 32 KiB that is packed, hashed and sent | under 1 |
| the cores, for today's records | 0.11 ms a change, which the catch-up's steps, Pebble's upkeep and the bodies take here, on 26 cores | **22** |

The last is a limit of this design, and not of the hardware. Against the disk's, the catch-up is 33 times too slow.

| phase | half was done, s | 90% | all |
| --- | --- | --- | --- |
| starting side b, and linking | | | 1.0 |
| the changes, until current | 49.6 | 72.2 | 77.1 |
| the bodies, by the link's bytes | 49 | 66 | 77.1 |
| deleted mail, until safe | | | 93.6 |

| of 32 cores, on average | computing | on disk | idle | taken by the host |
| --- | --- | --- | --- | --- |
| | 19.3 | 0.7 | 6.0 | 6.0 |

The link carried 310 Mbit/s, and had no cap. Both sides computed about equally:

| % of a side's CPU | a | b |
| --- | --- | --- |
| the attached clients' commands | 28 | 27 |
| the catch-up's batches of steps | 24 | 23 |
| collecting garbage; Pebble's compactions | 6; 6 | 6; 8 |
| *within all of those:* looking up single keys | 22 | 27 |
| *and within that:* reading blocks | 19 | 12 |

| single requests, ms | typical | slowest 1% | the slowest |
| --- | --- | --- | --- |
| a delivery | 63 | **4,006** | 5,430 |
| an attached session's command | 3.8 | 1,822 | **6,512** |
| opening a mailbox | 86 | **14,689** | 22,144 |

**The tail is deleted mail:** 16.5 s, in which only side b works, on thirteen cores. It can't begin before the pair is current.
**The slower it is, the more it has to do.** The clients take over a quarter of the CPU for as long as it lasts. The catch-up also fell from 190,000 changes a second to 30,000 at worst, probably as late acks take turns from it.

#### What was changed then
| | before | after |
| --- | --- | --- |
| The filter of bodies is filled once a catch-up's lookups have cost as much as reading the index. Only collection had filled it, and that waits for a catch-up to end. | 31 s of side b's CPU in those lookups (in a fifth of the day, 8.6% of it) | 12 s |
| The cache follows the machine's memory: 2 GiB there, not 512 MiB. Each miss allocates under the C library's one lock. | 129 and 94 s in reading blocks, on a and b | 50 and 83 s |

**Neither gain showed on the clock.** The one run with both took 118 s, and was stopped before its answers had all been checked. Work that had not changed, such as Go's allocator, took 1.3 to 1.6 times as long in it, so we blame the host; that is not shown.

#### What stood in the way
A change costs several lookups and writes in one sorted store, on each side, and the profile is otherwise flat. A rebuild avoids that by sending tables, at 45 µs a message. To come near the disk's limit, an account with a long backlog would have to cross in that way too, with its deleted mail.

`twinbox undelete --all --dry-run`, which the lab's check uses, took over four minutes a side for these 100,000 accounts.
