# A cheaper delivery

On 64 connections the rate and the CPU were still those of 50b7ed17, where we needed 1.3 and 0.75 times those.
Profiles had shown no peak, so this time we also timed each wait. **We missed both targets:** the CPU is 2 to 4% less on busy cores, and the rate is unchanged.

## A delivery's time line
`twinlab bench steady --connections 64 --mailboxes 2000 --duration 5s`, on 32 quiet cores. Both sides share one virtual disk, with ext4 and no journal. The figures are means.

| | µs | |
| --- | --- | --- |
| packing and hashing | 160 | |
| the body's write | 980 | One write takes 400. A body first waits for the one that is running. |
| the step | 120 | |
| our sync | 1,770 | One takes 1,020, of which the bodies' part is only 490. |
| the peer's sync | 1,730 | |
| two crossings, the peer's step, and waking | 1,750 | |
| the client, and its two crossings | 1,100 | |

## A fact that overtakes its body
On five busy cores, 18% of new mail's facts came while the peer was still writing the body, and 3% on the quiet machine. Each was listed as lacking, and crossed off by another step, sync and message.
Such a fact now [waits for that write](../internal/replication/replica/landing.go), for 31 ms at most.
[We had turned this down](steady-load.md) when a fact left only after two syncs, and so seldom came first.

Figures from five cores are of builds that ran at the same time, on a machine and a disk that other work shared. Every answer was checked.

| | without | with |
| --- | --- | --- |
| five cores, tmpfs: CPU ms | 0.897; 0.934 | 0.879; 0.915 |
| five cores, the disk: CPU ms | 1.18; 1.19 | 1.13; 1.15 |
| that, with mail of 256 KiB | 2.75; 2.97; 2.86 | 2.88; 2.89; 2.76 |
| 32 quiet cores, in turn: CPU ms | 1.21; 1.06; 1.09 | 1.10; 1.14; 1.14 |
| the same: a second | 7,738; 8,767; 8,414 | 8,382; 8,175; 8,293 |
| five cores, 100 Mbit/s and 40 ms: a second | 856; 581; 624; 608; 555 | 492; 638; 641; 574; 546 |

In the last row the first pair had different mail, and the others the same.

## What was not kept
These ran in turn on the quiet machine, with the timers in. There were two series, and each begins with the build that it is to be compared with.

| | a second | CPU ms | |
| --- | --- | --- | --- |
| as it is | 8,382; 8,175; 8,293 | 1.10; 1.14; 1.14 | |
| Bodies go through the page cache, so that their write overlaps the sync. | 8,239; 8,499; 8,571 | 1.16; 1.13; 1.11 | The write's wait fell by 600 µs, and each sync's grew by 350. |
| No sync of the bodies at all, as an upper bound. | 8,561; 8,983; 8,726 | 1.13; 1.08; 1.08 | A sync still took 920 µs. |
| [Proposals](proposals.md) on a quick disk too. | 8,951; 8,984; 8,804 | 1.20; 1.18; 1.19 | A server whose cores are the limit would lose. |
| `GOMAXPROCS=8` | 9,530; 9,381; 9,214 | 1.03; 1.06; 1.04 | See below. The lab had the setting too. |
| `GOGC=400` | 8,526; 8,515; 8,321 | 1.13; 1.15; 1.12 | |
| as it is | 7,869; 7,894; 8,358 | 1.14; 1.15; 1.06 | |
| A padded log, its sync started first, and one wake-up for each delivery. | 7,994; 8,014; 8,947 | 1.19; 1.15; 1.07 | |
| those, but no padding | 7,501; 7,944; 8,105 | 1.23; 1.14; 1.12 | |
| those, but the bodies' sync first | 7,504; 8,122; 8,599 | 1.26; 1.17; 1.10 | |
| those, but two wake-ups | 8,079; 8,394; 8,803 | 1.17; 1.14; 1.07 | |
| those, and a timer slack of 1 µs, for the sleeps of Go's scheduler | 8,083; 8,713; 8,783 | 1.18; 1.11; 1.08 | Within the spread. |
| those, and a second writer of bodies whenever one waits | 7,850; 8,604; 7,133 | 1.20; 1.10; 1.26 | |
| those, and proposals | 8,928; 9,132; 8,447 | 1.20; 1.17; 1.25 | |

**The padded log** ([patch](a-cheaper-delivery-padding.patch)) has zeros written ahead of its end, so that a sync needn't lengthen the file. In a bare test that took a sync of 9 KB from 463 to 278 µs, and we expected a fifth more mail.
In the server a sync fell only from 1,060 to 965 µs. We think that it mostly waits for the disk to flush both sides' bodies. The gain, about 5%, would also end once Pebble reuses its logs, some 200 MiB after a start.
That was too little for another shape of log after a crash. It passed the stories and an attack, and led to [P80](bugs/P80-a-backups-copy-of-the-log-is-overtaken.md).

**Fewer wake-ups** ([patch](a-cheaper-delivery-wake-ups.patch)). We guessed that each costs 25 µs of CPU and 80 of waiting. Taking away one for each delivery, and one from the path of each sync, showed nothing.
Nor did pushing a group's bodies together after their write, or huge pages for the whole process, on five cores.

**Huge pages for new mail's writes** ([patch](a-cheaper-delivery-huge-pages.patch)), as [a backlog has](keeping-the-stream-full.md). With mail of 256 KiB on five cores, using them from 128 KiB took 2.86; 2.46; 2.40 ms of CPU, against 2.93; 2.67; 2.52.
But a message that comes by itself would wait for such a page to be cleared. Using them from 512 KiB took 2.70; 2.90; 2.95, against 2.73; 2.89; 2.94. Mail of 32 KiB gained nothing.

**Fewer processors** was the only trial that gained in both columns. Packing fell from 163 to 132 µs and a step from 121 to 101, which is all of the CPU's gain. So we put that down to warmer caches, and not to the scheduler.
A catch-up needs all the cores, and the limits of several pools are taken from that setting. A server that varied it with its load was not built.

## STORE on 50,000
It is no worse than 50b7ed17's, within a wide spread. `twinlab bench bulk` on five cores, in turn:

| | 50b7ed17 | 03097b4c, or just after |
| --- | --- | --- |
| tmpfs: s, CPU s | 1.95, 4.05; 2.36, 4.59 | 2.24, 4.85; 1.87, 3.82 |
| a busy disk | 2.06, 4.70; 2.61, 5.98 | 6.02, 7.05; 1.95, 4.58 |

A build and another benchmark shared the cores with the first runs on the disk. The profile shows no cheap way to more.

## What is left
A delivery takes five times its floor of 0.22 ms. On the disk and five cores that is: Pebble's lookups 11% and commits 11%, system calls 16%, packing and hashing 12%, and the peer's check of the body 6%.
Allocating and collecting take 6%, copying 4% and scheduling 3%. Reading LMTP and the mail log's line are under 2% each.

A load that misses the cache took 140 to 290 ns on this machine, and most of Pebble's share is such loads in the memtable. We see no way to a quarter less but to give up a check, compression, or Pebble's memtable.
