# A cheaper delivery

On 64 connections the rate and the CPU were still those of 50b7ed17, where we needed 1.3 and 0.75 times those.
Profiles had shown no peak, so this time we also timed each wait.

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
Such a fact now [waits for that write](../internal/replication/replica/landing.go), for 31 ms at most. Run side by side, a delivery took 0.879 and 0.915 ms of CPU, against 0.897 and 0.934.
[We had turned this down](steady-load.md) when a fact left only after two syncs, and so seldom came first.
