# The ring's parity

**The problem.** One disk can't tell a torn last frame of [the ring](the-ring.md) from one that had ended and was then damaged. So one flipped bit cost all of that frame's commits, and a side that started without its peer went back by a write ([RN6](bugs/RN6-changed-bytes-in-a-last-frame-pass-for-a-torn-write.md)).
1.2.0 knew the difference for bodies, by a second sync that cost a quarter of its rate.

## What was chosen
If the frame can be made whole, the question needs no answer. So the same write ends with a piece of parity, on pages of its own (`storage/ring/parity.go`). There is still one write and one sync.

| it has | so that |
| --- | --- |
| a checksum for each sector of 512 bytes | bad ones are known |
| a row of 15 sectors, or a sixteenth of a large frame, each the exclusive or of a column | any page is mended, bodies too, and any run of sectors as long as the row. The length is odd, so damage at one place in several pages falls in different columns. |
| the checksum that each sector had before this write | beyond that, a frame in which no bad sector is as it was has ended. Its commits stay, and its body is fetched, as after [a bad sector](bugs/RN5-a-bad-sector-in-the-ring-passed-for-a-torn-write.md). |

A frame that is dropped all the same may have been shown. So until the sides meet, a folder's modseqs skip before it is shown, and its clients read all flags again. After an ordinary torn write that costs those clients one more fetch of flags.

## What was weighed
| | |
| --- | --- |
| The records twice, and a bad body held in doubt until the peer denies it. | It mends no body. Every torn write would leave a record without one, which needs a hidden state, a question to the peer and a quiet tombstone. Not built. |
| The whole frame twice. | The simplest, but it doubles what the metadata's disk is written. A small frame's parity is that. |
| Reed-Solomon. | It mends any so many sectors, and not only one in a column, for a library and more CPU. Disks spoil runs. |
| Recovering the metadata if a frame has ended, and its commits are beyond repair. | A torn frame can overwrite a settled one and leave no header of its own. The settled one then looks just so, and an ordinary power cut would cost a rebuild. |

## What it costs
Two more pages for a frame of up to 28 KiB, and about 8% for a large one. A side keeps 4 bytes for each sector of its ring, 256 KiB at most.
Sealing takes 3 microseconds for one message of 5 KB, and runs at 5.7 GB/s for a large frame (`BenchmarkSeal`).

`twinlab bench steady --mailboxes 500 --duration 4s`, each pair of runs at the same moment on the same four cores:

| | | before | with parity |
| --- | --- | --- | --- |
| 2 connections | a second | 475; 276; 563 | 472; 262; 556 |
| | ack p50, ms | 4.63; 4.00; 4.06 | 4.62; 4.30; 4.08 |
| 64 connections | a second | 1,760; 1,513; 1,621 | 1,718; 1,422; 1,575 |
| | CPU ms a message | 0.93; 1.01; 1.04 | 0.96; 1.05; 1.05 |

So it takes 1 to 6% of the rate. Power cuts have been played only on the tests' file system since, and on no real one.

## A wrong guess
That a test could ruin a frame by one bit in its body and one in the parity's header. Most columns of a small frame have one sector, so the row is a copy, and a start finds the pieces in it by their salt.
