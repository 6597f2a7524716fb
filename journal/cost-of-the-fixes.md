# What the fixes cost

Each page in [bugs/](bugs/README.md) has its fix's cost in availability and formats. This one has the speed of most of them together: 4eba3da against 101206c,
three runs each in turn, on a reserved machine of 32 cores. Every answer was right.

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

**Not measured:** the second sync in a row that [K3](bugs/K3-torn-log-after-a-power-cut.md) adds to IMAP's changes and to work done apart, which neither figure above depends on; a rebuild, which writes twice more for each message;
and the wait for an open behind a backlog on a narrow link.
