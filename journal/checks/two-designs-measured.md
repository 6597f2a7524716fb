# The two designs, measured

The second design was to cure what a peer that is behind, slow or silent did to the first. `twinlab scenario` plays each of those cases, and
[twinlab's manual](../../cmd/twinlab/README.md#a-peer-that-is-behind-slow-or-silent) gives the limits. Somebody who had not seen the second design's code wrote them,
and ran them on the first (8838bd6), to show that they can fail.

Each figure is from one run, on one machine of 32 cores, with the data in memory (`--dir /dev/shm`). Up to ten runs went at once, beside other work. In the rows
marked \* that work overloaded the machine, so their times are too long. A miss is in **bold**.

The second design's figures are from 3c0305f, one run each on an idle machine of four cores, so the times in the two columns are not closely comparable. Unless a cell says
otherwise, it had no stale look, no renumbering without a cause and no ended link. [Over real TCP](second-design-check.md) the rows for 10 Mbit/s miss.

| `twinlab scenario ...` | first design | second design |
| --- | --- | --- |
| `backlog --mbit 2` | open p50 604 ms, **p99 2,848 ms**; **34 of 82 refused**; safe in 32 s | 508, **3,279 ms**; none refused; 35 s |
| `backlog --mbit 10` | 248, **2,843 ms**; **67 of 412 refused**; 32 s | 135, 996 ms; none refused; 33 s. Earlier builds gave 593 to **1,083 ms** |
| `backlog --mbit 10 --after partition` | 236, **1,728 ms**; none of 440 refused; 17 s | 14, 439 ms; none refused; 18 s |
| `backlog --mbit 100` | 2,823, **2,852 ms**; **1,964 of 3,230 refused**; 32 s | 31, 129 ms; none refused; 35 s |
| `backlog --mbit 100 --after partition` | 15, **2,844 ms**; **1,094 of 3,500 refused; 79 stale**; 18 s | 13, 206 ms; none refused; 21 s |
| `backlog --mbit 1000`\* | 64, **3,074 ms**; **602 of 4,248 refused**; 43 s | 12, 127 ms; none refused; 14 s |
| `backlog --mbit 1000 --after partition`\* | 76, **3,001 ms**; **914 of 7,172 refused; 60 stale**; 36 s | 4, 428 ms; none refused; 23 s |
| `slow-disk --iops 20` | p99 of **acks 2,006 ms, of IMAP 1,002 ms**; 104 deliveries a second; **142 stale; 408 renumbered; 4 links ended** | 13, 288 ms; 197 a second |
| `slow-disk --iops 100`\* | **601**, 316 ms; 62 a second | 48, 290 ms; 197 a second |
| `slow-disk --iops 400`\* | 193, 117 ms; 180 a second | 191, 102 ms; 194 a second |
| `slow-disk --when returning --iops 20`\* | 107, 436 ms; 193 a second; **161 stale; 1,340 renumbered; 2 links ended** | 30, 11 ms; 197 a second |
| `slow-disk --when returning --iops 40` | 10, 404 ms; 196 a second; **165 stale; 1,302 renumbered; 3 links ended** | 17, 6 ms; 197 a second |
| `slow-disk --when returning --iops 100`\* | **978**, 441 ms; 90 a second; **40 stale; 691 renumbered; 2 links ended** | 55, 9 ms; 197 a second |
| `slow-disk --when power-cuts` | 14, **684 ms**; 185 a second; **168 stale; 2 links ended** | 21, 4 ms; 196 a second |
| `slow-disk --when partition` | **The sides never both reported a link**; **199 stale; 2 new UIDs for one message** | 15, 512 ms; 197 a second; **2 new UIDs for one message** |
| `size --of message` | **2 links ended; 13 messages renumbered** | no link ended |
| the same on two cores\* | **2 links ended; 13 renumbered** | no link ended, [on an earlier build](second-design-check.md) |
| `size --of message --mbit 2 --mib 8` | **1 link ended; 9 requests not served** | no link ended |
| `size --of store`\* | **1 link ended; 1 renumbered**; the STORE had no answer after two minutes | no link ended; the STORE was on both disks in 24 s |
| `size --of views` | **43 links ended in two minutes; 37 renumbered**; it never caught up | On earlier builds. With 125 GiB of memory, current in 27 s and no link ended. With 16 GiB for both sides, **1 link ended and 130 renumbered**, and two other runs **had not caught up** when stopped after 3 and 5 minutes |
| `size --of rebuild` | No link ended. **The owner waited 124 s** on the sound side; the run gave up after two minutes | No link ended. **The owner waited 7.9 s**; safe in 29 s |
| `silence` | the longest wait 2,510 ms; no renumbering without a cause | 2,001 ms; the same |
| `restart` | **129 renumbered**; nothing stale or refused | none renumbered |
| `mbsync` | all 1,010 messages, once each | the same |
| `list-status` | p50 77 ms, **longest 11,626 ms** | 61, 98 ms |

A refused open is not tried again, so the first design's p99 is the 2.8 s after which it refuses, and not the time until a client gets its mail.
Where it takes deliveries quickly beside a slow disk, it has stopped waiting for the peer: that is where the stale looks and the new UIDs come from.
It passes `silence` and `mbsync`. Those guard what the second design could break: the first never showed mail before its body had crossed.

## A slow disk on one machine
| option | |
| --- | --- |
| A switch in the server. | Not a test of the program that ships. |
| FUSE, or seccomp that delays each sync. | Not built. Neither needs cgroups, but we would have had to guess what a sync costs, and which syncs share a commit. |
| ext4 on a loop device, under a cgroup's limit. | Kept. It needs root. The kernel does the rest: a limit of 2 bytes a second hangs the disk, and shutting the file system down cuts its power. |

With only the server in the cgroup a sync cost 2 operations. With the kernel's journal thread too it costs 5 or 6: 140 ms at 40 a second.
Only cgroups of version 1 were at hand, so the lines for version 2 have never run.

## Wrong guesses
- **That any large STORE ends a link.** One of 60 keywords on 100,000 messages did not, though its owner waited 19 s. One of 256 ended two. The scenario has 160.
- **That views of over 1 GiB need tens of millions of messages.** The first design's spell out every keyword, so 20,000 with 256 long ones made a frame of 1.3 GB.
  A message may no longer have so many, and the scenario has 75,000 with 60.
