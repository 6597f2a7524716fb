# Slips and flag pages, on 32 cores

Three runs in turn on 32 reserved cores, with every answer checked. The host was noisy: in some runs its other tenants took a tenth of our CPU time.

## Against 43dbbf6a, at 33da4da6
[The manual](../../docs/performance.md) has the figures and commands.

| | target | | |
| --- | --- | --- | --- |
| a fifth of the day: safe | 6 s | 7.4 to 8.8 | **missed, and worse** than [before](speed-after-the-ring.md), when it was 6.6 to 7.2 on another day. The run with least interference was current as soon, so the tail grew, from 1.7 s to 2.2. Not traced. 43dbbf6a was not run again. |
| the steady rate | 1.6 times | 1.30; 1.47; 1.62 | **missed** |
| its CPU | no worse | 1.35 to 1.47 ms, from 1.08 to 1.22 | **missed, and worse:** see below |
| slow syncs: ack p50 | 27 ms | 25.2 to 26.7 | met |
| a large STORE | 0.2 s | 0.14 to 0.15 | met |
| COPY; MOVE; EXPUNGE | 1.5 s | 1.2 to 1.7; 1.8 to 2.1; 2.2 to 2.6 | **missed.** 43dbbf6a took 2.2 to 3.2 s here, a third more than when the target was set. |
| one STORE: p50 at home; away | no worse | 5.6 to 6.6; 7.2 to 8.4 ms, from 6.1 to 6.9; 8.0 to 8.9 | met |

## Slips by themselves: 36198715, and then b3680e5a
The quietest runs were the first and third before, and the second after.

| | before | with slips |
| --- | --- | --- |
| `steady`: a second | 9,746; 6,929; 9,148 | 7,131; 9,828; 9,104 |
| its CPU for each message, ms | 1.10; 1.24; 1.07 | **1.45; 1.30; 1.36** |
| `--slow-syncs 10ms`: ack p50, ms | 36.5; 38.5; 36.7 | 27.6; 25.1; 26.1 |
| its lag p99, ms | 25; 26; 34 | **77; 80; 89** |
| `split`, 56,000 messages in 25,000 mailboxes: ack p50, ms | 34; 53; 37 | 29; 16; 25 |
| its ack p99, ms | 63; 103; 71 | 72; 38; 46 |
| safe, s | 2.0; 2.5; 2.0 | 2.6; 1.8; 2.3 |

So slips pay on a slow disk and in a catch-up. On a quick disk with nothing else to do they gain no rate, and cost a fifth more CPU.
