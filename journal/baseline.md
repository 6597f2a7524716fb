# Where we started

The baseline is ad5b61a, tagged `baseline`: the first commit with a whole working pair. It was measured later, with the same lab as its successors.
[docs/performance.md](../docs/performance.md) has the machine, the commands and the present figures.

| | every run | must reach |
| --- | --- | --- |
| catch up 400,000 mailboxes after a partition (one run, on a contended host) | 90.2 s | 60 s |
| meanwhile: ack p99; lag p99; opening a mailbox p99 | 14.2 s; 469 ms; 1.25 s | 50 ms; 1 s; 250 ms |
| meanwhile: memory | 1,088 MiB | 2 GiB |
| catch up 20,000 mailboxes | 3.91; 4.08; 3.75 s | 8 times as fast as Dovecot |
| flat out, replicated a second | 10,450; 13,291; 16,478 | 4 times Dovecot's 1,500 |
| at 500 a second: ack p99 | 6.68; 7.95; 6.47 ms | Dovecot's 11 to 14 ms |

Every answer was right, and steady load already met its targets. Catching up did not: it used 23% of the disk's rate, and live
deliveries waited up to 23 s. [Catching up](catch-up.md) says what we did about it.
