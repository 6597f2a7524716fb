# A second copy in a slow peer's memory

Nobody waits for a peer's disk once that is 250 ms behind. The mail is then lodged with a stand-in, which by default is on the same machine. So a slow disk and a lost machine lost acknowledged mail ([K101](bugs/K101-a-peer-that-lagged-got-no-second-copy.md)).

## The measurement
Two real servers with a round trip of 20 ms, on a busy machine. Each of b's syncs is held up. Senders deliver 4 KB messages to a, each pausing for 20 ms, for ten seconds. Then the link is cut and a is killed. 25 s later we count what b lists.
Each cell is one run: the answered messages that b lacks, of all. Only the last column counts by identity, and leaves out answers that came after the cut. So the others may be wrong by one for each sender.

| b's syncs | senders, accounts | before | slips | and filed late | and the echo |
| --- | --- | --- | --- | --- | --- |
| 0.4 s | 8, 1 | 1 of 1,468 | | 0 of 1,218 | 0 of 1,496 |
| 0.4 s | 8, 8 | 35 of 1,632 | | 0 of 1,252 | 0 of 1,487 |
| 0.4 s | 32, 8 | | | 0 of 4,549 | 0 of 5,493 |
| 1.2 s | 8, 1 | 1,027 of 1,582 | 355 of 1,546 | 0 of 1,264 | **115 of 1,576** |
| 1.2 s | 8, 8 | 550 of 1,632 | 595 of 1,552 | 2 of 1,276 | 0 of 1,581 |
| 1.2 s | 32, 8 | | | 1 of 4,681 | **220 of 5,993** |

With one sender, or with messages of 300 KB or 5 MB, none was missing before either. The median answer took 26 to 30 ms before, and 28 to 33 ms after.
We put the two losses in the last column down to the bounds on slips and on pushed bodies, which those faster runs pass. We did not trace them.

## The options
| | |
| --- | --- |
| Send a lagging peer slips. | We guessed that this would do, as the notice's round trip follows them. It gained little: b's writes of bodies stalled for four seconds at a time, and it dropped those slips as the link ended. |
| Also file a slip that is stored after its link has ended. | Chosen. The body was being written anyway, and a start files such slips in the same way. |
| Also wait for the echo. | Chosen. It comes with the notice's answer, and proves what the order of two connections only makes likely. It needs nothing new on the link, so a peer with 1.3.0 gives it too. |
| Wait, for up to 3 s, until the peer has written the slip. | Not built. In those stalls each answer would take the whole time, against D16's 0.6 s, and would still be from one disk. |
| No bounds. | Each step reads all of its account's slips, and each slip holds a body. We raised an account's from 256 to 1,024. |

The echo doesn't prove that the body has arrived. That left earlier, on another connection.
