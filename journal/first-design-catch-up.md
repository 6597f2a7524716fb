# The first design's figures

This was part of [performance.md](../docs/performance.md) until the second design was measured. "Now" is 603c523, the baseline is ad5b61a, and the targets are those of the time.
Each cell lists every run, in order, and [runs.txt](runs/runs.txt) has more figures.

![Catch-up time, ack and open latency of each run](runs/catchup.svg)

| figure | must; aim | row | baseline | now | verdict |
| --- | --- | --- | --- | --- | --- |
| catch-up, s | 60; 30 | `split` | 61.9; 71.9; 78.1 | 37.4; 43.6; 45.7 | met; aim missed |
| | | `wide` | 59.6; 58.2; 64.4 | 49.7; 47.8; 47.9 | met; aim missed |
| | | `deep` | 69.6; 54.0; 54.2 (two ended wrong) | 54.7; 50.3; 52.2 | met; aim missed |
| share of the disk's rate, % | aim 80 | `split` | 20.4; 18.3; 24.9 | 62.3; 37.6; 38.3 | aim missed |
| | | `wide` | 27.2; 28.2; 31.4 | 33.6; 30.3; 29.2 | aim missed |
| | | `deep` | 16.4; 31.3; 25.2 | 25.3; 25.1; 28.9 | aim missed |
| live ack p99, ms | 50; 10 | `split` | 1,365; 13,919; 14,582 | 57.2; 53.9; 69.4 | **missed** |
| | | `wide` | 1,629; 1,411; 1,894 | 147; 83.0; 212 | **missed** |
| | | `deep` | 5,458; 3,218; 3,818 | 77.8; 64.7; 78.1 | **missed** |
| live lag p99, ms | 1,000; 50 | `split` | 631; 112; 217 | 17.7; 20.7; 24.8 | aim met |
| | | `wide` | 186; 170; 468 | 24.8; 27.9; 31.3 | aim met |
| | | `deep` | 62.7; 30.9; 32.5 | 28.5; 25.8; 28.5 | aim met |
| opening a mailbox p99, ms | 250; 50 | `split` | 618; 1,032; 780 | 66.5; 67.2; 73.9 | met; aim missed |
| | | `wide` | 346; 287; 378 | 116; 95.9; 166 | met; aim missed |
| | | `deep` | 4,769; 2,027; 1,663 | 1,006; 1,427; 1,132 | **missed** |
| its SELECT alone, p99, ms | | `split` | 613; 1,002; 724 | 58.9; 59.1; 65.9 | |
| | | `wide` | 339; 285; 367 | 77.7; 88.0; 142 | |
| | | `deep` | 1,834; 320; 345 | 455; 645; 664 | |
| memory, MiB | 2,048; 512 | `split` | 1,107; 1,038; 1,016 | 1,613; 1,590; 1,596 | met; aim missed |
| | | `wide` | 872; 822; 845 | 1,256; 1,240; 1,361 | met; aim missed |
| | | `deep` | 889; 820; 860 | 962; 938; 944 | met; aim missed |

- In `deep` our worst opens took 28, 20 and 50 s, and 4, 8 and 4 of about 2,500 were refused and repeated (a limit of the first design). No open lacked part of its backlog.
- Two of the baseline's `deep` runs ended with the largest mailbox numbered differently on the two sides. Most likely it stalled for longer than the
  1 s of silence that stops the clock, so those times are too short. That second is in every time here.
- The disk took 1,500 to 2,650 MiB/s of synced direct writes, except in one probe that got 1,259. The 62% comes from that probe.
- The lab held the live load back for 0.1 to 0.4 s of each of our runs.
- The journal's profiles put the misses down to one disk that both [reads and writes the backlog](sweep.md), with live syncs and a listing's reads
  [waiting in its queue](giving-way.md). They are from the development machine. These runs weren't profiled, and we have no reason for `wide`'s 147 and 212 ms.
- **An earlier build did better in `wide`, and was quicker in `deep`.** On other fresh machines 056136f took 43 s and 44 to 49 s, with an ack p99 of 75 to 89 and 77 to 94 ms,
  though its `deep` opens took 2.1 to 2.7 s. `split` took 37 to 48 s at c2c2434, with 50 to 67 ms. Those runs are in the history of runs.txt.

To tell the code from the machine, we then ran `wide` on the development machine, in turn with 960a287, which doesn't yet [give way](giving-way.md) at the disk.

| `wide-dev` in runs.txt | 960a287 | now |
| --- | --- | --- |
| catch-up, s | 36.0; 35.3; 33.6 | 46.3; 33.9; 35.0 |
| live ack p99, ms | 37.3; 35.9; 34.0 | 44.5; 30.7; 29.2 |
| opening a mailbox p99, ms | 57.9; 56.8; 42.9 | 52.0; 43.5; 37.2 |
| the disk's probe, MiB/s | 1,921; 1,981; 1,864 | 562; 2,056; 2,071 |

The present build went first, while a run of `two` was still using the machine. Otherwise the builds are much alike there, and both meet the limit for acks, so the machine matters more than the build.
Last, the same two took turns on a fresh machine, with `wide` at half size (`--mailboxes 200000`; "now" is 70ce68f).

| `wide-half` in runs.txt | 960a287 | now |
| --- | --- | --- |
| catch-up, s | 28.3; 31.3; 27.3 | 18.6; 18.4; 22.6 |
| live ack p99, ms | 76.9; 72.4; 81.1 | 32.2; 32.7; 39.6 |
| the disk's probe, MiB/s | 2,157; 497; 2,124 | 1,774; 1,963; 460 |

So on one machine the present build was never the one with the slower acks, but for that overlapped run. These disks have slow spells, as the probes show,
and some of the gain may be their luck. The verdicts stay with the full-size runs.

## Since then
The fixes for [a planned restart](planned-restart.md) and [a long FETCH](long-fetch.md) changed how bodies cross and are read. So the builds before and after them took turns:
at half size on a fresh machine, and at full size on the development machine. Every run ended right. The other rows, and the verdicts, are still those of 603c523.

| in runs.txt | | before (e1fa69b) | after (f89d824 at half size, or else 98a488c) |
| --- | --- | --- | --- |
| `wide-half` | catch-up, s | 27.5; 27.3; 31.0 | 30.9; 28.7; 27.7 |
| | live ack p99, ms | 55.8; 45.4; 54.8 | 69.5; 45.3; 53.8 |
| | opening a mailbox p99, ms | 77.1; 56.5; 70.1 | 81.4; 50.2; 64.7 |
| `split-dev` | catch-up, s | 43.6; 36.2; 41.0 | 34.8; 39.3; 39.5 |
| | live ack p99, ms | 41.9; 40.4; 118 | 36.0; 38.8; 41.4 |
| | opening a mailbox p99, ms | 52.9; 46.4; 127 | 41.4; 44.4; 48.1 |
| `deep-dev` | catch-up, s | 52.2; 44.4; 58.1 | 43.7; 47.3; 56.5 |
| | live ack p99, ms | 117; 238; 82.4 | 44.6; 82.6; 80.9 |
| | opening a mailbox p99, ms | 1,540; 747; 2,769 | 323; 487; 1,167 |

No difference in catch-up time is larger than that between runs. `deep` still misses the limit for opens in every run, and that for acks in two of three.

## Smaller catch-ups
![Catch-up time of each smaller run](runs/smaller.svg)

`wide-20000` is 45,000 messages in 20,000 mailboxes. `plain` is 120,000 in 4,000, and its clock includes 0.5 s of silence.

| row | figure | must; aim | baseline | now | Dovecot | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `wide-20000` | catch-up, s | 8; 15 times as fast as Dovecot | 2.90; 3.02; 2.78 | 2.10; 2.38; 2.02 | 56.1; 55.7; 51.6 | aim met: 23 to 27 times |
| `wide-20000` | live ack p99, ms | 50; 10 | 414; 402; 445 | 42.4; 33.0; 30.1 | 14.2; 13.4; 15.4 | met; aim missed |
| `wide-20000` | opening a mailbox p99, ms | 250; 50 | 185; 133; 121 | 53.4; 43.1; 38.7 | 49,004; 50,746; 45,610 | met; aim met in two runs of three |
| `wide-20000` | its SELECT alone, p99, ms | | 184; 132; 118 | 52.7; 40.6; 37.1 | 49,004; 50,746; 45,610 | |
| `plain` | catch-up, s | | 6.96; 7.11; 7.05 | 4.95; 5.68; 5.52 | | |
| `unchanged` | the same, among 10 times as many unchanged mailboxes | within 20%; no change | 7.82; 7.53; 7.79 | 5.79; 5.32; 5.32 | | met: +17, -6 and -4% |
| `depth` | the same, in folders 100 times as deep | within 20%; no change | 7.75; 7.96; 7.09 | 5.16; 6.04; 5.16 | | met: +4, +6 and -7% |
| `depth` | live lag p99, ms | 1,000; 50 | 456; 482; 404 | 80.6; 45.1; 71.1 | | met; aim missed twice |
| `depth` | opening a mailbox p99, ms | 250; 50 | 279; 165; 140 | 99.0; 104; 118 | | met; aim missed |
| `depth` | its SELECT alone, p99, ms | | 153; 106; 85.9 | 60.3; 59.3; 69.0 | | |

The percentages are against `plain` in the same round, whose own runs differ by 15%. [What old mail used to cost](old-mail.md) is in the journal.
Acks in `wide-20000` are slower than Dovecot's, and than the 24 to 27 ms of c2c2434.

## Steady load and faults
![Throughput, CPU and latency of each run](runs/steady.svg)

| row | figure | must; aim | baseline | now | Dovecot | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| `flat` | replicated a second | 4 times Dovecot; 25,000 | 20,803; 21,220; 19,093 | 22,200; 21,763; 21,688 | 2,981; 2,846; 2,452 | met: 7.4 to 8.8 times; aim missed |
| `flat-800` | the same, with 800 senders | aim 25,000 | 22,080; 21,176; 20,817 | 26,272; 29,302; 25,978 | not run | aim met |
| `flat` | CPU seconds per 1,000 | an eighth of Dovecot | 0.794; 0.786; 0.912 | 0.673; 0.672; 0.706 | 5.35; 5.56; 6.51 | **just missed** once: 1/7.95, 1/8.3 and 1/9.2 |
| `flat` | lag p99, ms | bounded | 18.2; 14.6; 11.6 | 7.62; 8.25; 7.67 | 3,519; 4,147; 3,753 | met |
| `paced` | ack p99 at 500 a second, ms | Dovecot's; half | 13.2; 4.55; 4.42 | 4.19; 4.32; 5.17 | 14.8; 6.98; 16.1 | met; aim missed once: 0.28, 0.62 and 0.32 |
| `paced` | lag p99, ms | Dovecot's; half | 1.26; 0.982; 0.993 | 0.999; 0.950; 1.08 | 25.1; 23.8; 24.5 | aim met |
| `two` | bytes beyond body and handshake | 16,000; 2,000 | 838; 838; 817 | 1,188; 1,187; 1,164 | 16.3 million each time | aim met |
| `hot-50` | most renumberings of a message per break | 1 | 1; 1; 1 | 1; 1; 1 | 1; 1; 1 | met |
| `hot-50` | the same, one side read | 0 | 0; 0; 0 | 0; 0; 0 | 1; 1; 1 | met |
| `hot-2000` | most renumberings | aim 1 | 1; 1; 1 | 1; 1; 1 | not run | aim met |
| `hot-2000` | the same, one side read | aim 0 | 0; 0; 0 | 0; 0; 0 | not run | aim met |
| `kill` | back to normal p99, s | 3; at once | 0.100; 0.100; 0.100 | 0.100; 0.100; 0.100 | not run | met |
| `sessions` | KB per idle TLS session | 100; 50 | 44.8; 44.1; 46.0 | 46.7; 49.5; 49.7 | not run | aim just met |

- [The profile of a delivery](delivery-cpu.md) shows where the CPU goes.
- Dovecot gave a wrong answer in every `hot-50` run: 125 or 126 UIDs named two messages. Its acks there were quicker: 5 to 7 ms at p99, against our 330 to 470.
- `kill` runs at 9,200 to 11,400 a second. `recovery_s` leaves out the moment of the kill. With it, our p99 went from 11, 14 and 18 ms before to
  21, 55 and 8 ms after, and the worst ack took 108 ms.

Separate machines and slow links are in [two-machines.md](two-machines.md). [The price of waiting for both disks](acknowledging.md) has runs at 1 and 80 ms.

## How they were run
Both servers and the lab shared one 32-core virtual machine and one disk. Durability, TLS on the link and checksums were on.
In every row the baseline (ad5b61a) and 603c523 took turns, driven by the same twinlab.
Each full-size row had a fresh machine to itself: `cpu_wait_s` is how long its CPUs waited for the host during that turn.
The rest ran one straight after another on a development machine of the same kind, which was not reserved. `load` is its load average as a run began, which includes the run before.

    make build
    git worktree add ../baseline ad5b61a && go build -C ../baseline -o bin/ ./cmd/twinbox
    for run in 1 2 3; do
        docs/performance/row.sh split --server ../baseline/bin/twinbox
        docs/performance/row.sh split
    done

[row.sh](../docs/performance/row.sh) takes any row's name. Add `--rival dovecot`, as root, to compare. A full-size row needs 65 GB and up to six minutes.
`journal/runs/plot.py` redraws the plots from `runs.txt`.
