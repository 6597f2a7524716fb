# The second design's figures

This was the manual's page on performance until 1.0.0: the second design beside the first. [What the fixes cost](cost-of-the-fixes.md) has later runs, and [the manual](../docs/performance.md) the latest of each figure.

Six hours of divergence (400,000 mailboxes, 900,000 messages, 28 GiB) is on both disks in **47 to 48 s** under live load, which is 1.5 to 1.7 times as long as a plain copy of the same bytes.
The first design (8838bd6) took 35 to 43 s. A linked pair replicates about 21,000 messages a second, nine times what Dovecot does.

Each section names the commit that it measured, and each cell lists every run in order. Figures in bold miss their target. [twinlab's manual](../cmd/twinlab/README.md) defines them all.

## Catching up at full size
900,000 messages (28 GiB, stored as 19), under 500 live deliveries and 50 opened mailboxes a second. Both servers shared one disk and 32 reserved cores, and the two builds took turns.
Each run ended with the link cut, both servers killed, and every message read back from each side alone. None was wrong, and no open was refused.

| `split`: a partition, 400,000 mailboxes | must | f37f24b | 8838bd6 |
| --- | --- | --- | --- |
| safe: all on both disks, s | | 48.2; 46.9; 46.9 | 40.2; 43.1; 35.0 |
| a plain copy of those bytes, s | | 32.4; 27.8; 30.6 | 31.2; 34.7; 33.4 |
| safe, over that | 1.3 | **1.49; 1.68; 1.53** | 1.29; 1.24; 1.05 |
| current: every mailbox right, s | 15 | **39.7; 39.5; 37.5** | 40.2; 43.1; 34.9 |
| live ack p99, ms | 30 | **165; 119; 176** | 74; 62; 53 |
| opening a mailbox p99, ms | 100 | **151**; 76; 69 | 86; 62; 60 |
| memory, MiB | 1,024 | **1,302; 1,297; 1,339** | 1,734; 1,538; 1,581 |
| CPU seconds per 1,000 messages | | 1.03; 1.03; 1.01 | 0.63; 0.60; 0.58 |

**Here the second design is slower than the first**, by about a sixth, and deliveries wait longer. Sending the folders first means going back to each account when its bodies have come, and on a link this fast that buys little.
One open of 7,094 lacked some of its backlog, before status called the pair current. [The journal](joins-first.md) has the profiles.

| `wide` at half size: an outage, 200,000 mailboxes | f37f24b | 8838bd6 |
| --- | --- | --- |
| safe, s | 25.6; 31.3; 19.3 | 19.5; 31.3; 26.5 |
| current, s | 16.8; 14.6; 15.1 | the same as safe |
| live ack p99, ms | **416; 59; 73** | 44; 43; 47 |
| opening a mailbox p99, ms | **401; 228; 316** | 59; 55; 60 |

In a trial, nearly all the slow opens were the first logins after the start, which wait while the sides compare so long an account file. At full size one run of 0befe43 was safe after 50 s, and current after 40.

The other shapes have one run each, of 0befe43. Since then a rebuild has become about 15% quicker, in a trial at half this size.

| | must | `deep`: 5,000 mailboxes | `rebuild`: an empty disk |
| --- | --- | --- | --- |
| safe; a plain copy, s | | 39.4; 35.8 | 83.3; 30.9 |
| safe, over that | 1.3 | 1.10 | **2.69** |
| current, s | 15 | 12.7 | **81.9** |
| live ack p99, ms | 30 | **117** | **87** |
| opening a mailbox p99, ms | 100 | **498** | **182** |
| memory, MiB | 1,024 | 841 | **1,089** |

Over real TCP at 1 Gbit/s, before those changes, at a quarter of that size, with both servers and the network sharing eight cores. The target is 90% of what four plain TCP connections got just after:

| round trip, loss | `wide`: share of plain TCP | current, s | `split`: share of plain TCP | current, s |
| --- | --- | --- | --- | --- |
| 1.5 ms | 96% | 10.6 | **70%** | **19.1** |
| 80 ms | **89%** | **15.5** | **55%** | **28.3** |
| 80 ms, 0.1% | 97% | 12.5 | 96% | **18.4** |

At 10 Mbit/s a mailbox opens in 0.2 to 0.3 s at p99 behind a backlog, and at 2 Mbit/s in 0.7 s ([journal](one-window.md)).

## Beside Dovecot
These took turns on a 32-core machine that was not reserved. Every answer of ours was right. [The first design's page](first-design-catch-up.md) has more rows, which have not been measured again.

| row | figure | f37f24b | 8838bd6 | Dovecot |
| --- | --- | --- | --- | --- |
| `wide-20000`: 45,000 messages in 20,000 mailboxes | safe, s | 1.82; 1.77; 1.65 | 2.08; 1.91; 1.75 | 52 to 56, on an earlier day |
| | current, s | 1.19; 1.25; 1.13 | 2.07; 1.90; 1.75 | |
| | live ack p99, ms | 36; 45; 38 | 32; 27; 26 | 13 to 15, likewise |
| | opening a mailbox p99, ms | 31; 47; 33 | 43; 46; 37 | 46,000 to 51,000, likewise |
| `flat`: 256 connections | replicated a second | 21,185; 21,218; 20,433 | 23,317; 20,607; 21,082 | 2,442; 2,183; 2,112 |
| | CPU seconds per 1,000 | 0.84; 0.83; 0.86 | 0.66; 0.78; 0.73 | 6.27; 6.65; 7.05 |
| | until the peer shows a delivery, p99, ms | 8.0; 7.4; 7.9 | 7.6; 7.2; 7.4 | 4,552; 4,288; 5,274 |
| `paced`: 500 a second | ack p99, ms | 3.9; 4.1; 4.4 | | 15.5; 5.7; 16.9 |
| | until the peer shows a delivery, p99, ms | 0.85; 0.85; 0.92 | | 21; 20; 23 |
| `hot-50`: a busy folder, and a flapping link | UIDs that named two messages | 0; 0; 0 | | 146; 166; 143 |
| | ack p99, ms | 1,850; 1,910; 385 | | 6; 10; 6 |

## Steady load on 64 connections
`twinlab bench steady --connections 64 --mailboxes 2000`, on a reserved machine of 32 cores. The three took turns, and every answer was right.

| | must | now (f0f5c0f) | 8838bd6 | Dovecot | verdict |
| --- | --- | --- | --- | --- | --- |
| replicated a second | 8 times Dovecot | 9,002; 8,427; 8,474 | 8,923; 9,538; 8,463 | 1,915; 1,435; 1,570 | **missed**: 4.7 to 5.9 times |
| CPU seconds per 1,000 | a tenth of Dovecot | 0.99; 1.08; 1.06 | 0.91; 0.85; 0.94 | 6.84; 7.32; 7.72 | **missed**: about a seventh |
| ack p99, ms | | 12; 13; 13 | 12; 11; 13 | 136; 122; 142 | |
| ack p50 with syncs of 10 ms, ms | about 20 | 54; 54; 55 | 54; 53; 54 | not run | **missed** |

[The journal](steady-load.md) says why, and how the syncs were slowed.

## An old store
A store with 20 million small messages and three years of deletions (13 GiB; one account has a million) starts in under half a second.
Deliveries take about as much CPU as in a new store. Opening a mailbox takes 1 to 3 ms longer while the caches are cold, as each message's place has to be read from the disk.

| `twinlab bench old`, cold caches | target | new store | old store | verdict |
| --- | --- | --- | --- | --- |
| start, until both sides serve, s | 3 | 0.15; 0.19; 0.18 | 0.38; 0.36; 0.31 | met |
| 15,000 deliveries, CPU s | within 25% | 49.9; 48.6; 50.6 | 46.7; 58.2; 57.4 | met |
| their ack p99, ms | within 25% | 17.3; 13.1; 15.2 | 23.3; 15.0; 21.0 | **missed** twice |
| 1,500 opens with 20 messages read, CPU s | within 25% | 6.9; 8.0; 7.7 | 11.4; 11.5; 12.7 | **missed** |
| their median, ms | | 4.3; 5.1; 4.6 | 7.0; 6.1; 7.5 | |
| opening the account of a million, ms | | | 30; 32; 52 | |
| catching up 20,000 messages, s | within 25% | 1.49; 1.58; 1.65 | 1.74; 1.76; 1.97 | met |
| its CPU s | within 25% | 9.6; 8.5; 11.1 | 9.9; 11.9; 11.2 | **missed** once |
| ack p99 during collection, ms | as without | 13.9; 19.0; 19.6 | 16.4; 20.1; 13.1 | met, within the noise |
| ack p99 as a scrub begins, ms | as without | 15.6; 16.6; 8.4 | 25.3; 11.5; 14.0 | met, within the noise |
| most memory at a row's end, MiB | no growth | 366; 337; 341 | 734; 725; 715 | **partly**: a cache of 512 MiB fills |

Collection costs what has been delivered and deleted. **The scrub doesn't**: it is there to find damage in mail that nobody touches, so it reads everything, at 8 MiB/s. Flat out,
`twinbox verify` read all of both sides in 114 s, with an ack p99 of 19 ms. The machine was busy with other work, and the two sides shared their old files and so their page cache,
which flatters the old store's waits for the disk. Every answer was right. [The journal](old-store.md) has the profiles, and the figures from before.

## What clients wait for
A folder of 50,000, on a 32-core machine that was not reserved. Each range is of three runs, in turn with the build before (3a4ed93) and with Dovecot, and every answer was checked on both sides.
Twinbox answers once both disks have the change. Dovecot is at its best: one server, with its link cut.

| seconds | must | before | now (f0f5c0f) | Dovecot | verdict |
| --- | --- | --- | --- | --- | --- |
| mark all as read | 0.5 | 3.0-3.3 | 1.0-1.3 | 0.05-0.06 | **missed** |
| COPY | 1 | 1.2-2.3 | 1.3-1.8 | 2.0-2.7 | **missed** |
| MOVE | 1 | 3.0-4.0 | 1.4-1.6 | 3.8-4.3 | **missed** |
| EXPUNGE | 1 | 2.9-3.9 | 1.3-1.6 | 0.7-1.0 | **missed** |
| the longest wait of the account's other sessions and deliveries | 0.1 | 0.8-1.9 | 0.05-0.07 | 0.14-0.17 | met |
| the same in a folder of a million (two runs, on a busy machine) | 0.1 | | 0.11; 0.17 | | **just missed** |
| 200 pipelined STOREs, with 40 ms between the sides | 0.5 | 8.8 (one run) | 0.05-0.10 | 0.03-0.05 | met |
| 200 pipelined APPENDs, likewise | 0.5 | 9.1 (one run) | 0.28-0.34 | 0.23-0.57 | met |

A command on a million messages takes 30 to 56 s. Listings come from summaries; these are two runs on a busy machine, as milliseconds of CPU, ours against Dovecot's:

| | repeated | after a restart | the first time ever |
| --- | --- | --- | --- |
| BODYSTRUCTURE | 70-81; 107-121 | **290-330**; 90-130 | **3,000-3,700**; 290-380 |
| ENVELOPE | 72-94; 321-398 | 310-410; 340-390 | **3,200-3,300**; 1,500 |
| SEARCH FROM | 65-72; 135-140 | **280-340**; 130 | **2,900-3,000**; 140-150 |

From a cold disk, SEARCH FROM read 30 MB, and Dovecot 38. [The journal](large-changes.md) has the profiles, and the commands to repeat all this.

## A fleet
600 pairs and 3 million accounts took 25,000 deliveries and 1,200 IMAP sessions a second through `twinbox route`, with 5% through Postfix and nginx. They had 61 virtual hosts of four cores, most with 20 servers.
For two minutes 80 pairs were cut off and read on both sides, ten had a slow disk, one host had no power, and another was replaced. About 570 accounts moved meanwhile.

| with those faults | must | at 721c47c | at 8e64427 |
| --- | --- | --- | --- |
| messages lost, doubled or wrongly numbered, of 6 million | 0 | 0 | 0 |
| links that ended with no fault, by the servers' logs | 0 | 0 | 0 |
| commands that a healthy side refused | 0 | **1** | **11** |
| waits of over 3 s on a healthy side | 0 | **654** | **1,063** |
| from the repair until the 80 pairs are safe, s | 60 | 18 | 21 |

The refusals were deliveries that got no answer in 5 s, and went to the other side. They and the waits came as twenty servers caught up at once on a busy host. A move also ends its account's sessions, which met 5 and 10 commands.

| calm, three runs at 721c47c | 600 pairs | 20 pairs, on the same hosts |
| --- | --- | --- |
| a server's CPU, % of a core | 9.7; 9.7; 9.7 | 9.6; 9.6; 9.6 |
| ack p50, ms | 20; 20; 14 | 18; 19; 16 |
| ack p99, ms | 220; 229; 199 | 173; 195; 184 |

A pair costs the same in either fleet. Those hosts seem too small: with 20 servers on six cores, and no network between them, the p99 was 6 to 20 ms. At this rate a server takes **about 40% more CPU** than in the first design.

A router loaded 3 million accounts in 6.3, 13.1 and 7.5 s, where the first design's took 31, 29 and 28 s. The target of a quarter was **missed twice** there, and met three times on one machine (7 s against 34). Twelve that start together take up to 30 s.
Idle, it takes under 5% of a core, where it took 41%. [The journal](checks/600-pairs.md) has the runs.

## Running them
Durability, TLS on the link and checksums were on. One twinlab drove every build:

    make build
    git worktree add ../first 8838bd6 && go build -C ../first -o bin/ ./cmd/twinbox
    for run in 1 2 3; do
        docs/performance/row.sh split --server ../first/bin/twinbox
        docs/performance/row.sh split
    done

[row.sh](../docs/performance/row.sh) takes any row's name. Add `--rival dovecot`, as root, to compare. A full-size row needs 65 GB and up to six minutes.
[two-machines.md](two-machines.md) has separate machines and slow links.
