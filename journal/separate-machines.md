# The promises, on separate machines

`twinlab chaos` runs on one machine, where `kill -9` leaves the page cache and both sides share a clock. These runs used three
virtual machines, and a power cut that drops whatever was not synced. The tester wrote none of the server.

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
- One attempt at a destroyed server was void, by the tester's mistake: the new machine got a newer build, with another protocol version.
  The sides refused each other and logged why, so nothing was rebuilt, and that record was never checked.
- Each run was made once, for a few minutes, and only run 3 on two commits. Run 4 has no partition while the disk is lost, and so doesn't try limit L1.
  The power cut never tears a 4 KiB block.

## A second round, at 6affae3
Another tester, five trios of machines, and the same load and check. That tester wrote none of the server but two small changes to catching up, 5b4edd7 and b1a580a.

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
  The real fix came later: see [A full disk](full-disk.md).
- **Run 6: two STOREs waited 1.07 s,** where a planned restart is allowed 1 s. The stop cost nothing. They met b's return, when 525 accounts caught up in 1.2 s over the 80 ms link. A STORE now takes
  [fewer round trips](leases.md#round-trips), but not in the worst case; see below.

## The final check, at abcc169 and again at c2c2434
A third tester, who wrote none of the server. Four trios got the same faults at once, over links of **2 ms**, **80 ms**, 10 ms and 200 Mbit/s (**narrow**), and **40 ms**.
The last always had `--flood 150` on its second `drive`. Faults were timed from the heartbeats, and a server that exited would have been restarted; none did exit.

10. **Link and power,** 200 s, bulk mail at 500/s. SIGTERM for 6 s on each side and for 3 s on b; a partition, and one in each single direction; pauses of 6 and 1.7 s; eight power cuts, two of them in a partition.
11. **A filler that never stops,** 175 s, 300/s. On a for 30 s; on b for 32 s, with a power cut; on both; and on b from within a partition, with a's power cut after it had healed.
12. **Power in a large catch-up,** 160 s, 1,200/s, and a flood on all four. Outages of 20 and 26 s and a partition of 28 s. Seven more cuts followed the last two closely; on the two slowest links, before the sides had caught up.
13. **Clocks, and a lost server,** 290 s, 600/s. Clocks as in run 4. Then b was destroyed and replaced (80 ms, narrow) or emptied (the others). On all but the 2 ms link, each side's power was cut in the rebuild.

| run | commit | events | 2 ms | 80 ms | narrow | 40 ms, flood |
| --- | --- | ---: | --- | --- | --- | --- |
| 10 | abcc169 | 935,106 | none | **7** `prompt` | none | 8 `prompt` |
| | c2c2434 | 980,808 | none | none | none | 1 `prompt`, 2 `visible` |
| 11 | abcc169 | 1,125,439 | none | none | none | none |
| | c2c2434 | 1,179,193 | none | none | none | none |
| 12 | abcc169 | 1,102,020 | 4 `prompt` | 2 `prompt` | 1 `prompt` | 3 `prompt` |
| | c2c2434 | 1,140,711 | 1 `prompt` | 1 `prompt` | none | none |
| 13 | c2c2434 | 1,141,463 | 2 `available` | none | none | none |
| 13, the loss again | c2c2434 | 267,708 | | 1 `available`, 4 `prompt` | none | |

No record shows lost, doubled or misnumbered mail, and none took over 3 s to settle. The bulk mail was read back right, except as the last point says.

- **Run 10 at 80 ms was a fault of the server's.** As a peer returned from SIGTERM, seven commands of the other side waited 1.01 to 1.10 s. Behind a backlog a side waited a whole second before going on alone;
  since d63c1bc it waits 0.4 s for a peer that has restarted. One clean repeat is weak evidence: one of the seven was a delivery, which that change doesn't touch, and [floods](history-checker.md#the-final-check-twice) still go over.
- **The rest is within the limits.** Sixteen were a FETCH of the whole flooded folder, at up to 4.1 s (L7). Nine commands waited up to 3.9 s, behind a backlog and then for a peer whose power was cut (L10).
  The *sound* side refused three commands as its peer's rebuild began (L10). The two `visible` are deliveries that trailed their backlog, made 0.15 s or less before a SELECT (L1).
- **In run 11,** b restarted on its full disk, and waited 16 s for room with its ports closed. It then recovered by itself.
- **Run 13's bulk check failed twice, by the tester's mistake.** 94 and 123 messages were missing, all sent within 0.35 s as b was destroyed. The tool had waited 90 s on the dead machine, with up to 128 connections,
  and then given up; it counted unacknowledged mail as sent. That fits, but it had not kept which those were. With retries after 5 s, both pairs lost b again, and all 115,201 messages of each were right.
- Run 10 at 40 ms once had a nineteenth fault, a gap of 0.7 s in the heartbeats that nobody caused. The verdict is the same without it.
