# The figures as of 1.2.0

These are the measurements that 1.2.0 was released with, each with its commit and beside the release before. [The manual](../docs/performance.md) has today's.

After a six-hour partition that leaves 900,000 messages (28 GiB) in 400,000 mailboxes, every mailbox is right in **22 s**, under live load. All mail is on both disks in **33 s**, which is what a plain copy takes.
A linked pair replicates about **5,500 messages a second** on 64 LMTP connections, where Dovecot 2.3 does 1,850 and Cyrus 3.6 does 530.

Unless a figure names another commit, it is of 63cefe7b, just before 1.1.0, with both sides and the load on 32 reserved cores and one disk. Mail averages 32 KiB.
This release makes one more sync on each side before it answers a delivery, so expect its acks to take longer than those: [a third longer here](#steady-load-on-64-connections), and up to twice as long on a slow disk.
Every answer was checked, and each side's mail was right at the end. A cell lists each run, in order. Figures in bold miss their target. [twinlab's manual](../cmd/twinlab/README.md) defines them all.
In these figures "safe" is of live mail. Status also waits for deleted mail, which crosses after that: at a round trip of 20 ms, 3 to 5 s for each 1,000 accounts that were rebuilt or had some. [The journal](checks/cost-of-1.2.md) has the method, and compares this release with 1.1.0.

## Catching up
`catchup --shape split`, under 500 deliveries and 50 opened mailboxes a second. The quarter (`--mailboxes 100000 --messages 225000`) ran in turn with 1.0.0, and is judged by medians.
The full size is judged against f37f24b, from before 1.0.0 and another day: 39 s, 1.03 ms and 1,300 MiB.

| | target | `--full --quiet 1s` | a quarter | a quarter, 1.0.0 |
| --- | --- | --- | --- | --- |
| current: every mailbox right, s | 0.55 times | **21.7** | 5.3; 4.6; 4.6 | 9.2; 8.9; 8.9 |
| safe: all on both disks, s | | 32.9 | 6.2; 5.8; 5.9 | 10.5; 10.5; 10.3 |
| that, over the time of a plain copy | 1.3 | 0.99 | 1.11; 1.08; 0.99 | 1.89; 1.92; 1.91 |
| CPU for each message, ms | 0.6 times | **0.64** | 0.55; 0.50; 0.50 | 0.92; 0.92; 0.91 |
| live ack p99, ms | 100 | **110** | 91; 83; 80 | 75; 59; 95 |
| opening a mailbox p99, ms | 100 | **102** | 90; 83; 78 | 56; 51; 51 |
| opens that lacked some backlog, [as when the sides are still linking](bugs/N11-a-stale-open-and-a-redirect-sent-twice.md) | | 0 | 1; 0; 0 | 1; 0; 0 |
| memory, MiB | no more, at full size | **1,410** | 794; 795; 789 | 758; 801; 733 |

The other shapes were smaller:

| | target | `wide`: 45,000 messages in 20,000 mailboxes | `deep`: 112,500 in 625 | `rebuild`: 56,000 in 25,000 | `rebuild --mean 180000`: 25,000 in 500 |
| --- | --- | --- | --- | --- | --- |
| current, s | | 1.30; 1.24; 1.33 | 1.14 | 1.32 | 0.33 |
| safe, s | | 1.99; 1.71; 2.13 | 3.25 | 1.85 | 3.55 |
| that, over a plain copy | 1.3; a rebuild, 1.4 | **1.78; 1.54; 1.59** | **1.39** | 1.29 | 0.83 |
| CPU for each message, ms | | 0.43; 0.39; 0.43 | 0.27 | 0.39 | 0.76 |
| live ack p99, ms | 100 | 45; 44; 43 | 64 | **108** | 63 |
| opening a mailbox p99, ms | 100 | 54; 61; 76 | **231** | 60 | **117** |

### A working day, with clients attached
`catchup --shape day --full --depth 10 --mean 2048 --round-trip 20ms`: five million changes in 100,000 accounts, and 15,000 sessions.
The fifth has `--mailboxes 20000 --sessions 4000 --commands 2000` in place of `--full`, and ran in turn with 1.0.0.

| | target | the whole day | a fifth | a fifth, 1.0.0 |
| --- | --- | --- | --- | --- |
| current, s | 60 | 32.1 | 4.4 | 10.1 |
| safe, s | 0.55 times 1.0.0 | 33.1 | 4.7 | 18.9 |
| CPU for each change, ms | 0.55 times | 0.153 | 0.094 | 0.278 |
| live ack p99, ms | | 452 | 174 | 242 |
| longest command of an attached session, s | 3 | 2.8 | 0.5 | 0.6 |
| longest login and SELECT on the other side, s | 3 | **7.4** | 0.3 | 1.5 |
| longest open, with its listing, s | 3 | **6.1** | 0.4 | 1.0 |
| memory, MiB | | 3,037 | 1,630 | 1,317 |

### Over a network
Real TCP at 1 Gbit/s, at a quarter of that size, with both servers and the network sharing eight cores. The build was from before f37f24b. The target is 90% of what four plain TCP connections got just after:

| round trip, loss | `wide`: share of plain TCP | current, s | `split`: share of plain TCP | current, s |
| --- | --- | --- | --- | --- |
| 1.5 ms | 96% | 10.6 | **70%** | **19.1** |
| 80 ms | **89%** | **15.5** | **55%** | **28.3** |
| 80 ms, 0.1% | 97% | 12.5 | 96% | **18.4** |

At 10 Mbit/s a mailbox opens in 0.2 to 0.3 s at p99 behind a backlog, and at 2 Mbit/s in 0.7 s ([journal](one-window.md)).
To estimate your own catch-up, use [this formula](two-machines.md#how-long-a-catch-up-takes), whose constants are from 82a5a40. It gives just over 3 minutes for 28 GiB at 1 Gbit/s.

## Rebuilding a lost disk
`old --stores old --rows rebuild --uneven --large 100000 --deep 20 --patience 10m --messages 4000000`: small messages, cold, with live deliveries and readers, in turn with 1.0.0.
The targets for time and CPU are set for ten million, which has had only [a trial on a few busy cores](shelves.md).

| | target | a million | four million | four million, 1.0.0 |
| --- | --- | --- | --- | --- |
| safe, s | a fifth of 1.0.0 | 3.6 | **14.6** | 68.9 |
| the pair's CPU for each message, µs | a fifth of 1.0.0 | 47 | 45 | 319 |
| metadata written, over its size | 3 | 1.7 | 1.6 | 10.4 |
| the sound side: ack p99, ms | 100 | 83 | 67 | 7,429 |
| the sound side: open p99, ms | 100 | **180** | 70 | 1,160 |
| the new side: opening an account of 10,000, p99, ms | 2,000 | 319 | 301 | 25,711 |
| the new side: ack p99, ms | | 110 | 68 | 10,756 |
| the new side: open p99, ms | | 242 | 166 | 9,879 |
| the new side: memory, MiB | | 829 | 828 | 2,242 |

## Backups, and the search index
`old --stores old --months 3 --rows backup,verify --messages 20000 --large 2000 --mailboxes 200 --old-mean 67000`: 1 GiB, so each step takes under 2 s.

| | target | |
| --- | --- | --- |
| a first backup, over a plain copy | 1.5 | **1.71** |
| its restore, over a plain copy | 1.5 | 0.89 |
| read after 1% has changed, % of the first | 10 | 3.9 |
| `verify`, over a plain read | 1.5 | **1.83** |

With every account indexed, `catchup --shape wide --indexed` took 19.7; 20.2; 20.9 CPU seconds at c896aef3, against 21.4; 19.4; 21.6 with `search_index = false`, the last on a noisy host.
[Searches](search-index.md) and [the off-site copy](off-site-copy.md) have been timed only on a busy machine.

## Beside Dovecot and Cyrus
`catchup --shape wide --mailboxes 2000 --live 50 --quiet 1s`: 4,500 messages, once each, in turn on a noisy host. A rival's time includes that second of silence.
Cyrus had not finished when we stopped it, 110 s after its set-up began. [The journal](cyrus-as-a-rival.md) has its catch-ups from another day, on a busy machine.

| | Twinbox | Dovecot |
| --- | --- | --- |
| safe, s | 0.54 | 15.6 |
| CPU for each message, ms | 0.61 | 31.5 |
| live ack p99, ms | 50 | 40 |
| opening a mailbox p99, ms | 40 | 14,180 |

For the `wide` of 20,000 mailboxes [above](#catching-up), Dovecot took 52 to 56 s on another day, with an ack p99 of 13 to 15 ms. [Steady load](#steady-load-on-64-connections) has both rivals.

These rows of [row.sh](../docs/performance/row.sh) are from another day, on a machine that was not reserved:

| row | figure | Twinbox (f37f24b) | Dovecot |
| --- | --- | --- | --- |
| `flat`: 256 connections | replicated a second | 21,185; 21,218; 20,433 | 2,442; 2,183; 2,112 |
| | CPU seconds per 1,000 | 0.84; 0.83; 0.86 | 6.27; 6.65; 7.05 |
| | until the peer shows a delivery, p99, ms | 8.0; 7.4; 7.9 | 4,552; 4,288; 5,274 |
| `paced`: 500 a second | ack p99, ms | 3.9; 4.1; 4.4 | 15.5; 5.7; 16.9 |
| | until the peer shows a delivery, p99, ms | 0.85; 0.85; 0.92 | 21; 20; 23 |
| `hot-50`: a busy folder, and a flapping link | UIDs that named two messages | 0; 0; 0 | 146; 166; 143 |
| | ack p99, ms | 1,850; 1,910; 385 | 6; 10; 6 |

## Steady load on 64 connections
`steady --connections 64 --mailboxes 2000 --duration 8s`, bda491aa in turn with 1.1.0. The rivals ran on another day, on a machine of the same kind.
They get 32 connections, as Dovecot is slower with more. Cyrus has [one master and eight streams](cyrus-as-a-rival.md).

| | Twinbox | 1.1.0 | Dovecot | Cyrus |
| --- | --- | --- | --- | --- |
| replicated a second | 5,509; 5,754; 5,492 | 7,411; 7,567; 7,238 | 1,832; 1,869 | 544; 514 |
| CPU for each message, ms | 1.42; 1.34; 1.41 | 1.29; 1.27; 1.30 | 8.08; 7.71 | 6.09; 6.51 |
| ack p99, ms | 18.9; 17.9; 19.4 | 14.7; 14.4; 15.3 | 57; 50 | 438; 420 |
| until the peer shows a delivery, p99, ms | 6.9; 7.4; 8.2 | 5.3; 5.0; 5.4 | 2,586; 2,343 | 4,699; 7,883 |

With [syncs slowed to 10 ms](steady-load.md), in turn on a noisy host:

| | target | e5151403 | 1.0.0 |
| --- | --- | --- | --- |
| replicated a second | | 1,958; 1,964; 1,904 | 1,131; 1,177; 1,159 |
| ack p50, ms | 45 | 33; 33; 33 | 57; 54; 55 |
| `bench flags`: STORE p50, ms | 55 | 33; 34; 34 | 78; 72; 75 |

## Commands on a large folder
`bulk`: a folder of 50,000, in turn with 1.0.0. Twinbox answers once both disks have the change. Dovecot's figures are from another day, and of one server with its link cut.

| seconds | target | Twinbox | 1.0.0 | Dovecot |
| --- | --- | --- | --- | --- |
| mark all as read | as 1.0.0 | **1.39; 1.40; 1.51** | 1.31; 1.33; 1.62 | 0.05 to 0.06 |
| COPY | 1 | **2.31; 2.35; 2.57** | 2.39; 2.27; 2.59 | 2.0 to 2.7 |
| MOVE | 1 | **2.37; 2.41; 2.50** | 2.40; 2.19; 2.49 | 3.8 to 4.3 |
| EXPUNGE | 1 | **1.99; 2.01; 2.05** | 1.68; 1.63; 1.86 | 0.7 to 1.0 |
| the longest wait of the account's other sessions and deliveries | 0.1 | 0.06; 0.07; 0.09 | 0.06; 0.05; 0.06 | 0.14 to 0.17 |

[The journal](earlier-runs.md#what-clients-wait-for) has pipelined commands, listings and a folder of a million, from before 1.0.0.

## An old store
`old`, with cold caches on a busy machine, before 1.0.0 (recorded in 8e9d421). A store with 20 million small messages and three years of deletions starts in under half a second.
Deliveries take about as much CPU as in a new store. Opening a mailbox takes 1 to 3 ms longer and **half as much CPU again**, as each message's place has to be read from the disk.
[The journal](earlier-runs.md#an-old-store) has every row, with the other misses.

## A failover of 19,000 TLS sessions
`herd --sessions 19000 --cores 8`, with eight reserved cores for each side.

| | target | | build |
| --- | --- | --- | --- |
| a side is killed, with Argon2: 99% are back, s | 15 | 4.7; 5.8; 5.4 | 3ff667fc |
| meanwhile, after the lease, ack p99, ms | 100 | 25; 31; **165** | 3ff667fc |
| the first listing afterwards, over a repeat | 5 | 1.11; 1.37; 1.70 | 3ff667fc |
| both restart (`--event restart --deadline 20s`): logins a second | | 156; 159; 165 | 3ff667fc |
| that, of what the cores can hash, % | 80 | **79.9**; 98; 92 | 3ff667fc |
| a planned restart, with plain passwords: longest wait of a delivery, ms | 250 | **460**; 31; 44 | just before b0575241 |

The cores' hash rate itself measured 195; 162; 180 a second. In the run of 460 ms, the lab was 245 ms late.

## A dense pair under long load
`dense --mean 2048 --depth 15 --duration 31m`, once, at 256f2f4f: 100,000 accounts, 15,000 sessions and 9,800 commands a second, through ten faults. Both sides and the load shared twelve cores of a busy machine.
No answer was wrong or refused, and a side's memory stayed under 2.6 GiB. Around the faults **0.4% of all commands took over 3 s, and the longest 28 s**. [The journal](checks/dense-pair.md#the-release) has the rest.

## A fleet
600 pairs and 3 million accounts took 25,000 deliveries and 1,200 IMAP sessions a second through `twinbox route`, with 5% through Postfix and nginx. They had 61 virtual hosts of four cores, most with 20 servers.
For two minutes 80 pairs were cut off and read on both sides, ten had a slow disk, one host had no power, and another was replaced. About 570 accounts moved meanwhile.

| with those faults | target | one run of 8e64427 |
| --- | --- | --- |
| messages lost, doubled or wrongly numbered, of 6 million | 0 | 0 |
| links that ended with no fault, by the servers' logs | 0 | 0 |
| commands that a healthy side refused | 0 | **11** |
| waits of over 3 s on a healthy side | 0 | **1,063** |
| from the repair until the 80 pairs are safe, s | 60 | 21 |

The refusals were deliveries that got no answer in 5 s, and went to the other side. They and the waits came as twenty servers caught up at once on a busy host. A move also ends its account's sessions, which cut off 10 commands.

Twenty servers of 704eb57a on four cores, with their stores in memory, [caught up with no such wait](bugs/N2-a-busy-host-catches-up.md#a-whole-host).

With no faults, a pair costs the same among 600 as among 20. [The journal](earlier-runs.md#a-fleet) has those runs, and the routers'.

## Running them
Durability, TLS on the link and checksums were on. Each command above follows `twinlab bench`:

    make build
    bin/twinlab bench catchup --shape split --mailboxes 100000 --messages 225000

To compare, add `--rival dovecot` or `--rival cyrus`, as root, or take turns with `--server PATH` for another build. A full-size row needs 65 GB and up to eight minutes.
The journal has these figures [beside the roofline and earlier versions](where-the-main-job-stands.md).
