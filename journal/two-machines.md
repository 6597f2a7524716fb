# Catching up on two machines

These figures are from before release 1.0, when a mailbox waited for all of its bodies. It [no longer does](../ARCHITECTURE.md#catching-up), so the opens and refusals here are out of date;
[later runs](checks/second-design-check.md#the-scenarios-on-two-machines) have those. The formula for how long bodies take has not been measured again.

A pair on separate virtual machines caught up on 11 GiB of mail (360,000 messages, two fifths of the customer's outage) over 1 Gbit/s, while taking
500 deliveries a second, and while clients opened 50 changed mailboxes a second. We used six pairs of machines. These are all 23 runs that reached the catch-up, fastest first.

| round trip | shape | seconds | link full, % | ack p50, p99 (ms) | lag p99 (ms) | open p50, p99 (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| 1.5 ms | wide | 74, 74 | 95, 94 | 22-25, 49-90 | 24-31 | 56-62, 103-193 |
| | wide, the poor pair | 138 | 53 | 17, 91 | 26 | 51, 205 |
| | split | 41, 41 | 87, 86 | 24-29, 97-113 | 37-47 | 75-83, 152-204 |
| | split, the poor pair | 71 | 52 | 22, 145 | 62 | 80, 211 |
| | deep | 73, 74, 74 | 96, 95, 95 | 19-23, 37-50 | 19-24 | 42-71, 1,221-3,687 |
| | wide, 3.7 GiB, b's disk 60 MiB/s | 64, 65, 66 | 39, 39, 38 | 42-63, 203-434 | 91-110 | 56-103, 452-635 |
| 80 ms | wide | 75, 78, 79†, 82† | 92.9, 89.7, 89.1, 85.4 | 106-117, 257-345 | 156-266 | 224-277, 470-668 |
| | split | 42, 45, 59† | 84, 80, 62 | 84-93, 358-502 | 367-801 | 256-347, 533-748 |
| | deep | 78, 83†, 86 | 89.5, 84.9, 82.3 | 104-119, 205-310 | 136-185 | 62-164, 4,714-8,583 |
| | deep, the poor pair | 156 | 48 | 105, 320 | 246 | 59, 40,429 |

Seconds are `catchup_s`, which ends with a second of silence; without it the link is up to 2 points fuller. Full is the busier direction, without TCP's own bytes.
[twinlab's manual](../cmd/twinlab/README.md) defines the rest. During the catch-ups no link ended and no delivery was retried. In 19 runs every mailbox was read back right.

**† Four runs ended with `result=wrong`,** for 30 mailboxes in all. The lab named 12, each for a read from b that timed out.
With the sides still apart, we then read those 12 directly, and every mailbox of the run with the 18 unnamed: both sides had the same UIDs, flags and bytes. That is weaker than the lab's check against what was sent.
Six more runs of split at 80 ms failed before the clock started, when a delivery to b timed out.
[The clients' path seems to be the cause](slow-links.md#the-last-runs) of both.

## What is met, and what isn't
The goals for a capped link are that it stays 90% full, that live mail keeps flowing, and that an opened mailbox is current at once.

- **A full link: met for wide and deep at 1.5 ms,** in five runs of six.
- **At 80 ms it is missed:** one run in 11 reached 90%, and three came within a point. Four plain TCP connections each way filled 80 to 93% there on four of the pairs, and 40 to 75% on two.
- **Split misses it at both distances.** Meeting and the last joins take [about 5 s](slow-links.md#a-window-that-goes-by-the-queue) of a short run.
- **One pair in six got half the link.** TCP resent 1 to 7% of its bytes, and in two runs b's host took a fifth of its processor time. But plain TCP filled 96% of that link at 1.5 ms,
  so the fault is partly ours. The split of 59 s also had 3 to 4% resent. Expect less on a link that loses packets.
- **Live mail keeps flowing.** The longest ack took 0.3 s at 1.5 ms, 1.2 s at 80 ms, and 1.4 s with the slow disk. At 80 ms an ack waits a round trip for the peer's disk.
- **Opening a mailbox: met for wide and split at 1.5 ms** (about 200 ms at p99). At 80 ms it takes three or four round trips at the median. With the slow disk one open took 11 s.
- **Deep misses it.** A mailbox has 4 MiB to cross on average, so 50 opens a second ask for more than the link, and the largest has 1 GiB: a run's slowest open took 31 to 73 s.
  1% of the opens at 1.5 ms, and 1 to 5% at 80 ms, were told to try again. On the poor pair it was 142 s and 23%.
- **A mailbox that was opened just before the sides met was served without its backlog** until that had crossed. That was one or two opens a run at 80 ms, and none at 1.5.

## How long a catch-up takes
    seconds = start + c × backlog / (min(e × link, disk) − c × live)

| term | is | here |
| --- | --- | --- |
| backlog | the mail that one side lacks; after a partition, the larger direction | |
| c | its size after compression, with metadata | 0.71 for the benchmark's mail |
| link | bytes a second | 1 Gbit/s is 119 MiB/s |
| e | how full the link is kept, until its last byte | 0.96 at 1.5 ms and 0.90 at 80 ms; after a partition, 0.89 and 0.82; on the poor pair, 0.5 |
| disk | the slower of the sender's reads and the receiver's synced writes | |
| live | new mail, in bytes a second: what goes the same way if the link is the limit, and all of it if the disk is | 8 MiB/s each way |
| start | meeting again | 0.1 s at 1.5 ms, 0.4 s at 80 ms |

The values of e are medians of these runs, without the poor pair. For the slow disk the formula gives 55 s, and the last byte came after 63 to 65.
For the customer's six hours, 27.5 GiB over 1 Gbit/s, it gives **3 minutes 5 at 1.5 ms and 3 minutes 20 at 80 ms**; under 2 minutes if each side took half, and over 6 on the poor pair.
If the divisor isn't above zero, the pair never catches up. On a fast link and disk the processors are the limit instead: see [performance.md](../docs/performance.md).

## How it was measured
The server was 82a5a40, from `make static`. Since then its wait before linking a slow peer again was reverted, which no run met. The pacing of bodies has [changed too](planned-restart.md), and this table was not repeated.

Side a had 8 cores, which it shared with `twinlab`, and b had 6. The network itself applied the delay and the cap. The machines could be no closer: TCP's least round trip was
about 1.5 ms, which stands in for 1 ms. TCP was Linux's BBR, with default buffers and 60,000-byte packets. Clients reached b through a TCP relay on a third machine, so that only the pair's link
was slowed. The page cache was dropped every second while the sides were apart. [twinlab's manual](../cmd/twinlab/README.md#on-two-machines) says how to set the servers up.

    twinlab bench catchup --shape wide --messages 360000 --mailboxes 160000 --connections 128 --quiet 1s \
        --imap a:1143,relay:1143 --lmtp a:2424,relay:2424 --peer a:7001,b:7001 --wire :7101,:7102
    # deep: --mailboxes 2000.  80 ms: --connections 1000.  slow disk, also held to 3,000 operations a second: --messages 120000 --mailboxes 53333

The machines' traffic went through tunnels that use their cores, and their processors may differ by a factor of two, so rows can't be compared closely.
[The journal](slow-links.md#the-last-runs) has earlier builds' figures.
