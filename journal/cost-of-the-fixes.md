# What the fixes cost

Each page in [bugs/](bugs/README.md) has its fix's cost in availability and formats. This one has the speed of them together, against 101206c:
three runs each in turn, on a reserved machine of 32 cores. Every answer was right.

## The first fixes
| | 101206c | 4eba3da |
| --- | --- | --- |
| `steady --connections 64 --mailboxes 2000 --duration 8s`: replicated a second | 7,834; 7,852; 8,038 | 7,880; 8,221; 7,789 |
| ack p99, ms | 13.8; 13.8; 13.6 | 13.9; 13.2; 14.3 |
| CPU seconds per 1,000 | 1.16; 1.15; 1.10 | 1.19; 1.10; 1.16 |
| `catchup --shape split --mailboxes 40000 --messages 90000`: safe, s | 4.79; 3.96; 4.05 | 4.30; 4.04; 4.25 |
| current, s | 4.04; 3.36; 3.36 | 3.67; 3.44; 3.56 |
| live ack p99, ms | 92; 147; 136 | 189; 120; 131 |
| opening a mailbox p99, ms | 54; 42; 49 | 56; 49; 59 |
| stale opens ([N11](bugs/N11-a-stale-open-and-a-redirect-sent-twice.md)) | 1; 0; 1 | 1; 0; 1 |

The ranges overlap in every row. Opens may be a little slower, and three runs can't tell.

## With the second fixes
| | 101206c | 65f50f0 |
| --- | --- | --- |
| `steady`, as above: replicated a second | 7,839; 8,009; 8,252 | 7,564; 7,586; 7,924 |
| the same, on another such machine | 7,388; 7,795; 8,187 | 7,974; 8,025; 8,531 |
| ack p99, ms | 14.2; 13.8; 13.4 | 14.5; 13.9; 13.6 |
| `catchup --shape split`, as above: safe, s | 4.20; 3.98; 4.02 | 4.13; 4.37; 4.16 |
| CPU seconds per 1,000 | 0.86; 0.81; 0.81 | 0.86; 0.89; 0.86 |
| opening a mailbox p99, ms | 47; 54; 44 | **71; 67; 58** |
| `catchup --shape rebuild --mailboxes 10000 --messages 40000`: safe, s | 2.29; 2.15; 2.16 | 2.15; 2.17; 2.20 |
| most memory, MiB | 431; 418; 429 | **473; 451; 494** |
| `catchup --mailboxes 4000 --messages 9000 --mean 4000 --live 50 --opens 20 --round-trip 40ms --link-mbit 50`: safe, s | 2.91; 2.94; 2.91 | 2.81; 2.81; 2.84 |
| opening a mailbox p99, ms | 285; 175; 216 | 217; 252; 227 |
| stale opens in the nine catch-ups ([N11](bugs/N11-a-stale-open-and-a-redirect-sent-twice.md)) | 2 | 4 |

An open behind a backlog takes some 20 ms longer, a rebuild a tenth more memory, and all of it about 4% more CPU.

**The full size**, `catchup --shape split --full`, once each. The promise is 60 s.

| 400,000 mailboxes, 28 GiB | 101206c | bfa2b43 |
| --- | --- | --- |
| safe, s | 47.0 | 46.6 |
| current, s | 45.7 | 41.5 |
| live ack p99, ms | 197 | 186 |
| opening a mailbox p99, ms | 93 | 102 |
| most memory, MiB | 1,328 | 1,310 |

**Not measured:** the second sync in a row that [K3](bugs/K3-torn-log-after-a-power-cut.md) adds to IMAP's changes and to work done apart, which no figure above depends on.

## With the third fixes
| | 101206c | c1ec0dc |
| --- | --- | --- |
| `steady`, as above: replicated a second | 8,091; 7,714; 8,088 | 8,066; 7,299; 8,022 |
| ack p99, ms | 13.9; 14.1; 13.5 | 13.3; 14.9; 13.5 |
| CPU seconds per 1,000 | 1.11; 1.17; 1.10 | 1.15; 1.23; 1.12 |
| most memory, MiB | 275; 269; 266 | **283; 289; 285** |
| `catchup --shape split`, as above: safe, s | 4.03; 4.53; 3.87 | 4.20; 4.10; 4.20 |
| live ack p99, ms | 162; 131; 196 | 223; 149; 182 |
| opening a mailbox p99, ms | 45; 53; 45 | 50; 50; 53 |
| stale opens ([N11](bugs/N11-a-stale-open-and-a-redirect-sent-twice.md)) | 1; 0; 0 | 1; 0; 0 |

But for memory, the ranges overlap in every row. A MOVE to another account has since become slower: see [H7](bugs/H7-two-moves-to-two-accounts.md).

## With the last fixes
| | 101206c | 1100899 |
| --- | --- | --- |
| `steady`, as above: replicated a second | 7,495; 7,648; 7,553 | 8,061; 7,738; 8,360 |
| ack p99, ms | 15.5; 14.4; 14.5 | 14.0; 14.3; 13.0 |
| most memory, MiB | 267; 269; 272 | **280; 278; 282** |
| `catchup --shape split`, as above: safe, s | 4.17; 4.08; 3.80 | 4.38; 4.45; 4.17 |
| live ack p99, ms | 131; 220; 71 | 232; 95; 120 |
| opening a mailbox p99, ms | 51; 54; 48 | **61; 59; 55** |
| CPU seconds per 1,000 | 0.86; 0.83; 0.78 | 0.90; 0.90; 0.85 |
| most memory, MiB | 559; 568; 562 | **603; 614; 608** |
| The catch-up at 50 Mbit/s, as above: safe, s | 2.94; 2.91; 2.91 | 2.91; 2.91; 2.96 |
| opening a mailbox p99, ms | 199; 176; 215 | 247; 234; 210 |
| stale opens in the six catch-ups ([N11](bugs/N11-a-stale-open-and-a-redirect-sent-twice.md)) | 1 | 5 |

A catch-up takes about 7% longer and 8% more memory, and an open behind a backlog 7 to 35 ms more at p99. Steady load has lost nothing.

**The full size** on 05353bf, once: safe in 49.1 s, and current in 45.7 s. Live acks took 207 ms at p99, and opens 78 ms. It took 1,419 MiB, one open was stale, and no mailbox was wrong.
