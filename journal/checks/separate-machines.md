# The promises, on separate machines

*Written for the first design, whose waits and twelve limits are gone from [the second](../second-design.md).*

`twinlab chaos` runs on one machine, where `kill -9` leaves the page cache and both sides share a clock. These runs used three
virtual machines, and a power cut that drops whatever was not synced. The check was made independently of the server's authors.

## How to repeat it
- **Servers:** two, with 4 cores each and the default settings. Data and witness are on an 8 GB ext4 file system that the power cut
  acts on. Give them the accounts `u0@example.test` to `u3999@example.test` with the password `secret`, and name the third machine in
  `lmtp.allow` and `imap.plain_from`. Each run starts from empty disks.
- **Clients:** the third machine, with 8 cores.

      twinlab drive --imap a:1143,b:1143 --lmtp a:2424,b:2424 --duration 140s --record r1.jsonl --pace 50ms &
      twinlab drive --imap a:1143,b:1143 --lmtp a:2424,b:2424 --duration 140s --record r2.jsonl --first-account 100 --accounts 24
      wait; twinlab check --timing --skew 50ms r1.jsonl r2.jsonl faults.jsonl

- **Bulk mail** went at a fixed rate to 2,000 other accounts (Zipf, 8 KiB mean, 128 connections), retried on the other side as an MTA
  would. Afterwards both sides had to hold each message once, byte for byte, under the same UID. That was a page of Go around
  `load.Sender` and `tally.Tally` in `internal/lab`, and isn't kept. Its waits were not judged.
- **Faults** were timed on the clients' clock. A separate process beside each server, which shared its power cuts and pauses, reported
  by UDP every 20 ms, and said whether it heard its peer. So a crash or stall of the server's own, or a wrong clock, excuses nothing.

## The runs
1. **Power.** 14 cuts in 90 s: ten on b and four on a, one of each at the same moment. A side stayed down for 1 or 7 s, and the next
   cut came 2 to 6 s after its restart.
2. **Link.** An 80 ms round trip throughout, and the witness on a disk that loses nothing. A partition of 8 s; one of 6 s in each single
   direction; pauses of 6 and 1.7 s; a power cut; a SIGTERM. Then a partition of 15 s with both sides' power cut in it, and a cut on
   b and then on a, 1.5 and 5 s after it healed. Last, both at once, with b staying down 10 s longer.
3. **Disks.** b's held to 200 operations and 20 MiB a second for 17 s, which was not declared as a fault. a's held to 10 and 1 MiB for
   18 s. a's filled by another program for 18 s. b's filled for 28 s, with a power cut and a restart while it was full.
4. **Clocks, and a destroyed server.** A link of 10 ms and 400 Mbit/s. a's clock stepped 5 minutes ahead and b's 5 behind; then 10 days
   more each, with a power cut on a; then the other way round. A partition of 5 s in each state. Then b was destroyed, and replaced by
   an empty machine with the right time. Just after that started, the power was cut on b, on a, and on both, about 4 s apart.

| run | commit | seconds | bulk mail | events | longest wait | longest settling | renumbered | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | ad5b61a | 110 | 164,998 at 1,500/s | 149,969 | 2.02 s | 4.9 s | 0 | 0 |
| 2 | ad5b61a | 150 | 74,999 at 500/s | 132,070 | 2.57 s | 1.8 s | 2,483 | 0 |
| 3 | ad5b61a | 140 | 41,999 at 300/s | 189,760 | 2.51 s | 1.2 s | 2,539 | **248** `renumbering` |
| 3 | 13ef94f | 140 | 41,999 at 300/s | 180,871 | 2.52 s | 1.2 s | 1,885 | 0 |
| 4 | 13ef94f | 130 | 155,999 at 1,200/s | 123,142 | 2.19 s | 3.3 s | 1,597 | 0 |

Every run's bulk mail was read back right. In run 4 all three cuts fell within the rebuild, which ended 20 s after it began.

The machines' network ran through tunnels, and their processors may differ by a factor of two. The rates are what was offered, not limits.

## Findings
1. **A full disk renumbered mail again and again.** The full side ends each new link after a second, as it can't store the peer's mail.
   Folders that both sides had served were promoted in each of those seconds, so one fault gave a message as many as four new UIDs
   (in the five cases that the report printed). Nothing was lost. 5419962, written meanwhile, promotes only once the peer has stored the backlog, and the same
   faults on a later commit broke nothing.
2. **A full disk fills the log:** one warning for each deferred delivery, 7,900 in 46 s. Still so at 13ef94f.
3. **The wait between attempts to link outlasts a full disk.** At ad5b61a the sides stayed apart for 6 s after there was room.
4. **A lease lapsed during the rebuild, with no fault.** In run 4, 2.7 s into it, the new server ended the link; the sides met again in
   90 ms. No promise broke, as a rebuilding side isn't healthy. The cause is not known: the capped link or its disk may have been full of bodies.

## What this doesn't show
- One attempt at a destroyed server was void, by a mistake in the set-up: the new machine got a newer build, with another protocol version.
  The sides refused each other and logged why, so nothing was rebuilt, and that record was never checked.
- Each run was made once, for a few minutes, and only run 3 on two commits. Run 4 has no partition while the disk is lost, and so doesn't try limit L1.
  The power cut never tears a 4 KiB block.

## A second round, at 6affae3
Another check, five trios of machines, and the same load and check. Its author wrote none of the server but two small changes to catching up, 5b4edd7 and b1a580a.

5. **Power.** Ten cuts in 120 s: four on a, three on b, and three on both.
6. **Link.** As run 2, without the short pause and the last cut.
7. **Full disks.** a's for 18 s; b's for 28 s, with a power cut in it; then both for 10 s.
8. **Power in mid-sweep,** on a link of 10 ms and 200 Mbit/s. b was down for 30 s, and as it caught up the power was cut on b, on a, and on both.
   Then a partition of 30 s, and a cut on a and one on both. The logs show that all five fell before the sides had caught up.
9. **Clocks, and a destroyed server.** As run 4. All three cuts fell within the rebuild.

| run | seconds | bulk mail | events | longest wait | longest settling | renumbered | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 170 | 254,999 at 1,500/s | 184,589 | 2.14 s | 1.8 s | 0 | 0 |
| 6 | 170 | 84,999 at 500/s | 133,091 | 2.89 s | 2.2 s | 2,451 | **2** `prompt` |
| 7 | 170 | 50,999 at 300/s | 299,800 | 2.27 s | never | 0 | **37,298**: a stopped |
| 8 | 170 | 254,999 at 1,500/s | 233,582 | 2.43 s | 1.8 s | 1,345 | 0 |
| 9 | 150 | 179,999 at 1,200/s | 142,369 | 1.94 s | 2.2 s | 1,684 | 0 |

The bulk mail was read back right, except in run 7, where it couldn't be read from a.

- **Run 7: a full disk stopped the server.** 17 s after its disk had been filled, a exited, as Pebble had no room for a new log. The ballast is there for that. But it was
  deleted as soon as space ran low, and the program that was filling the disk took its blocks too. Run 3 was lucky. Nothing restarted a, as `deploy/twinbox.service`
  would have, so 37,217 commands failed and the sides never converged. The other 51 violations were of `ascending`, `deleted`, `flags`, `moves` and `visible`. Those that we read are of
  b lacking what a did alone in its last seconds. Started by hand afterwards, a caught up in 2.4 s; its mail was not checked then. The ballast is now kept until the
  disk has been nearly full for 0.75 s. That helps only against a filler that stops by then. One repeat at 7bfe1f6, by the fix's author, with the three fills and the
  power cut but no slow disk, had no violation in 180,921 events. Run 3 passed without the fix, so one clean run doesn't prove it.
  The real fix came later: see [A full disk](../full-disk.md).
- **Run 6: two STOREs waited 1.07 s,** where a planned restart is allowed 1 s. The stop cost nothing. They met b's return, when 525 accounts caught up in 1.2 s over the 80 ms link. A STORE now takes
  [fewer round trips](../leases.md#round-trips), but not in the worst case; see below.

## A third round, at abcc169 and again at c2c2434
A third independent check. Four trios got the same faults at once, over links of **2 ms**, **80 ms**, 10 ms and 200 Mbit/s (**narrow**), and **40 ms**.
The last always had `--flood 150` on its second `drive`. Faults were timed from the heartbeats, and a server that exited would have been restarted; none did exit.

10. **Link and power,** 200 s, bulk mail at 500/s. SIGTERM for 6 s on each side and for 3 s on b; a partition, and one in each single direction; pauses of 6 and 1.7 s; eight power cuts, two of them in a partition.
11. **A filler that never stops,** 175 s, 300/s. On a for 30 s; on b for 32 s, with a power cut; on both; and on b from within a partition, with a's power cut after it had healed.
12. **Power in a large catch-up,** 160 s, 1,200/s, and a flood on all four. Outages of 20 and 26 s and a partition of 28 s. Seven more cuts followed the last two closely; on the two slowest links, before the sides had caught up.
13. **Clocks, and a lost server,** 290 s, 600/s. Clocks as in run 4. Then b was destroyed and replaced (80 ms, narrow) or emptied (the others). On all but the 2 ms link, each side's power was cut in the rebuild.

Their 7.9 million events show no lost, doubled or misnumbered mail. At abcc169, runs 10 and 12 broke `prompt` 25 times. Seven of those were a fault of the server's: at 80 ms, commands waited just over a second as a peer returned
from SIGTERM. Since d63c1bc a side waits only 0.4 s for a peer that has restarted. At c2c2434 there were 7 under `prompt`, 3 under `available` (L7, L10), and 2 under `visible`, [since fixed](../waits.md).
In run 11, b restarted on its full disk, and waited 16 s for room with its ports closed. Run 13's bulk check failed twice, as its tool counted unacknowledged mail as sent; with retries, all was right.

## The check after that
A fourth independent check. Four trios got the same faults and the same link at once, and the clients' machine had only 4 cores. Heartbeats timed the faults, as above.

14. **Backlog,** 10 ms and 200 Mbit/s, bulk mail at 1,200/s, a flood on two trios. SIGTERM for 18 s, a power cut of 24 s, a partition of 28 s, four cuts in the catch-ups (two at once), and a pause.
15. **Disks,** 4 ms, 300/s, one flood. 18 s each at 200 (not declared), 10 and 30 operations a second. Then a filler on a, and on b with a power cut.
16. **A slow disk,** 4 ms, 300/s. 50 s at 30 operations and 4 MiB a second on b, and then at 50 on a.
17. **Link and power,** 80 ms, 500/s, one flood. As run 10, with two SIGTERMs.
18. **An upgrade and a lost disk,** 40 ms with jitter and 1% loss, 500/s, one flood. From 960a287, [as the runbook says](../../docs/runbook/upgrade.md). A partition with clocks ten minutes apart. Then b was emptied, and four cuts followed within 13 s.
19. **Some of each,** 20 ms and 0.5% loss, 500/s, one flood. A SIGTERM, three partitions (two one-way), a pause, five power cuts, 18 s of the slow disk, and a emptied.

| run | commit | events | longest wait | violations, trio by trio; the floods are last |
| --- | --- | ---: | ---: | --- |
| 14 | 0d2b064 | 928,999 | 2.97 s | `prompt` 0, 0, 0, 4 |
| | 82a5a40 | 909,087 | 3.63 s | `prompt` 0, 5, 4, 0 |
| | 603c523 | 949,374 | 2.78 s | `prompt` 1, 0, 0, 3 |
| 15 | ed6269c | 810,625 | 4.07 s | `prompt` 3, 10, 0, 12; `available` 0, 0, 0, 9; `renumbering` 0, 1, 0, 1 |
| | 603c523 | 811,745 | 4.22 s | `prompt` 0, 0, 1, 0; `renumbering` 0, 4, 4, 2 |
| 17 | 603c523 | 677,044 | 3.05 s | `prompt` 2, 0, 0, 3 |
| 18 | ed6269c | 475,563 | 3.77 s | `prompt` 0, 2, 2, 1 |
| | 82a5a40 | 360,384 | 3.99 s | `prompt` 2, 1, 4, 1 |
| | 603c523 | 348,610 | 4.06 s | `prompt` 1, 3, 4, 2 |
| 19 | **70ce68f** | 773,263 | 14.70 s | in the flooded trio only: `renumbering` 160, `prompt` 28, `available` 4 |

No record shows lost or doubled mail, or one number for two messages. Every trio's bulk mail was read back right, and no server exited.

- **A planned restart still keeps a few commands for 1.0 to 1.5 s** as its backlog crosses, with or without a flood: 18 of those in runs 14 and 17. Three FETCHes in run 14 took 3.6 s with no fault, just as the check's own read-back began.
- **Run 18's** waited behind the rebuild, and then for a peer whose power was cut (L10).
- **In run 19,** the sound side took up to 14.7 s to list the flooded folder during a rebuild of 31 s, and two other commands 3.0 and 3.3 s. Nearly all the rest came from the slow disk, as did run 15's.

### A slow disk
No earlier round had a disk that is too slow to keep up, but not hung. The link then lasts 2.5 s, until a client runs out of patience, and is back a second or two later. Run 16 had the same seeds each time:

| commit | trios | links in b's 50 s | `renumbering`, messages | most UIDs for one | `prompt` | `available` | longest wait |
| --- | ---: | --- | --- | ---: | --- | --- | ---: |
| 960a287 | 2 | 11 to 12 | 92, 50 | 6 | none | none | 2.57 s |
| ed6269c | 2 | 11 | 16, 21 | 3 | 0, 2 | 1, 5 | 3.29 s |
| 603c523 | 4 | 11 to 12 | 14, 53, 19, 51 | 4 | none | none | 2.62 s |
| 82a5a40 | 4 | 6 | 26, 0, 10, 44 | 4 | 33, 16, 71, 40 | 0, 0, 5, 0 | 4.47 s |

- **The healthy side refused its clients** at ed6269c, as mail that trickled to the slow disk passed for a flood. 603c523 cures that, but not with a real backlog, as runs 15 and 19 show.
- **The same mail is promoted again and again.** That has [since been fixed](../slow-disk.md). By our reading, home promotes, the link ends before the slow side has stored the verdict, home shows the new numbers alone, and the next join withdraws them.
  Each link's end is a break, so the promise's letter may hold. But this is the cascade that we set out to avoid, and the check, which counts one break for the fault, reports it.
- **Linking less often was worse.** The wait between links never grew, as the slow side's lease lapses first (45 times of 45), and so nobody saw a slow peer. 82a5a40 made it grow. Each longer break then left a real backlog,
  which excuses the peer (L10): 40% fewer messages were promoted again, for 160 long waits. It was reverted. Waiting whenever a disk was slow at the last heartbeat was dropped too, as it would delay the link after a plain pause or restart.

## The check of the last fixes
A fifth independent check. Every machine had 4 cores, and every other trio a flood. A run has the same faults and seeds each time. Runs 14, 16, 17 and 18 follow those above, but for this:
14 has a SIGTERM of 18 s on each side. 18 upgrades from e1fa69b, also sets the clocks 20 days apart, and has two cuts in the rebuild.

20. **More slow disks,** 4 ms, 300/s. 40 s at 100 operations a second on b (10 in two of the trios). Then 43 s at 30, from 5 s before a partition of 20 s heals.
21. **Full disks, and restarts beside a slow one,** 4 ms, 300/s. 18 s at 200 (not declared). A filler on a, and on b with a power cut. Then 60 s at 30 on b, with the power cut on a and then on b.
22. **A lost server,** 10 ms and 200 Mbit/s, 600/s. b was emptied (two trios) or destroyed and replaced (two), and was away for some 135 s. Each side's power was cut in the rebuild.

| run | commit | trios | events | longest wait | violations |
| --- | --- | ---: | ---: | ---: | --- |
| 14 | 79002ce | 4 | 1,178,784 | 3.99 s | `prompt` 13, 7, 4, 5 |
| | 98a488c | 4 | 1,104,046 | 2.56 s | none |
| | 2e40338 | 12 | 3,331,700 | 2.56 s | none |
| 16 | 98a488c | 4 | 555,039 | 2.51 s | none |
| | 2e40338 | 12 | 1,825,261 | 5.00 s | `prompt` 3, in one flooded trio |
| 16, at 80 ms | **0c19389** | 8 | 1,159,447 | 2.56 s | none |
| 17 | 686359e | 4 | 819,449 | 2.56 s | none |
| | 98a488c | 4 | 766,727 | 2.58 s | in one flooded trio: **`visible` 143, `ascending` 115, `renumbering` 80, `deleted` 62** |
| | a386cb0 | 12 | 2,362,215 | 2.75 s | none |
| | 2e40338 | 12 | 2,250,080 | 2.66 s | none |
| | **0c19389** | 4 | 789,368 | 2.69 s | none |
| 18 | 79002ce | 4 | 628,953 | 3.66 s | `prompt` 2, 0, 0, 0 |
| | 98a488c | 4 | 588,632 | 3.58 s | `prompt` 0, 2, 0, 0 |
| | 2e40338 | 12 | 1,803,956 | 3.22 s | `prompt` 3, in two flooded trios |
| 20 | 79002ce | 4 | 1,038,276 | 2.53 s | none |
| | 98a488c | 4 | 867,722 | 2.56 s | none |
| 21 | 79002ce | 4 | 993,631 | 2.56 s | **`renumbering` 20, 0, 3, 0** |
| | 98a488c | 4 | 917,480 | 2.52 s | **`renumbering` 11, 0, 7, 0** |
| 22 | d54f772 | 4 | 1,375,736 | 3.27 s | `prompt` 0, 3, 0, 0; `available` 0, 0, 1, 0 |
| | 98a488c | 4 | 1,315,321 | 3.50 s | `prompt` 0, 1, 0, 0 |

The earlier runs of 16 and 20 are in [A slow disk](../slow-disk.md#the-runs), and those of 14's SIGTERMs alone in [the page on them](../planned-restart.md). The commits after 98a488c change only what follows when a client runs out of patience. Runs 20 to 22 were not repeated on them, nor 14 and 18 on the last.
In the later runs of 14, 17 and 18 no log shows a client ending a link, so they say little about those changes. At 0c19389, 16 and 17 ran side by side on one link setting, and 17's faults were up to 2 s longer.
No record shows lost or doubled mail, or one number for two messages. Every trio's bulk mail was read back right, and no server exited.

- **Run 17: the sides parted with no fault.** A partition of 15 s healed, and b's power was cut 1.5 s later. When b was back, [impatient clients ended three young links in turn](../leases.md#one-impatient-client-ended-three-links), while the heartbeats
  showed a sound network. Some 4 to 7 s after the last fault, both sides served alone: three accounts had stale views and a promotion, as in a break. It is rare. Those faults alone, 24 times each on e1fa69b and 98a488c under a flood, ended no link
  and broke nothing. So we don't know whether it was new, and the clean runs since don't prove the fix. Its test is the evidence, and the first two cuts can still happen.
  `TestOneImpatientClientEndsOneLink` was narrowed with the rule (0c19389), to a peer that has served alone, as in this run. It was checked independently: it passed 20 times, and failed 20 without the hand-back.
  It is not as strict. Its first story, in which neither side had served alone, takes three links again (20 of 20).
- **Run 21: a restart makes a full link,** though the disk is still slow. Its promotion is cut off, so some messages had three UIDs. Each restart may be called a break, but the check counts faults that overlap as one.
- **Run 16's waits** came when a's disk, at 50 operations, passed for well after 23 s on a loose link. Three commands for the flooded account then waited 3.2 to 5.0 s behind its join, on the healthy side.
- **The other waits over 3 s** were behind a backlog or a rebuild, and then for a peer whose power was cut (14, 18; L10), or were looks at the flooded folder (18, 22; L7). The refusal came as a rebuild began.
  The rest of run 14's at 79002ce, 20 of them, took 1.1 to 1.6 s as a side returned from SIGTERM.
- **What it doesn't show.** Bulk mail shares its connections between the sides, so a slow disk holds back the healthy side's too. At a386cb0 the partition of two trios in run 17 lasted 18 s longer than meant, by their heartbeats.
  Three attempts have no result: one had no program, run 16 at a386cb0 was given up for the next commit, and other faults were started in the middle of a first run 14 at 2e40338.
