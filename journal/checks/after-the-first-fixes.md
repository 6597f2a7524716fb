# The promises, after the first fixes

Checked against [the frozen list](PROMISES.md) by someone who wrote none of those fixes, with every node as its own process on one machine. Fixes were still arriving, so there were five builds.
**It found one loss ([Q1](../bugs/Q1-recovery-forgot-the-last-rebuild.md)) and one wrong refusal ([Q2](../bugs/Q2-refused-when-the-link-broke.md)). Both are fixed, by the checker, and nobody else has attacked those fixes.**
D9, B11 and D16 still break. The machine's 32 cores were shared, with a load average of 25 to 310, so a wait that held or broke says less than it would on a quiet one. Data was on a tmpfs, or on ext4 on a loop device over it.

Every run is below. Seeds 115, 201 and 205 were run again only after their bug's fix; a seed doesn't fix the interleaving, so the new tests are the proof. 3537aaf has Q1's fix, and eee2f36 has Q2's too.

## `test/check`: 25 runs, 3.5 million requests
*Fast* is `-lease 400ms -pace 10ms -accounts 2`, and *bulk* is `-lease 500ms -accounts 1 -bulk`. A run took 3 minutes, or 6 where marked. `-doctor` on seed 101's record caught 23 falsifications of 23.

| load and faults | fc338ce | 3537aaf, eee2f36 | e6b82f5 | d09dd41 |
| --- | --- | --- | --- | --- |
| default | 101 held | | 141 held | 151 **D9, D16** |
| `all`, 6 min | 102 held | | 142 **D9, D16** | 152 held |
| `all`, 1 s lease, 2 or 3 accounts | | 121, 132 (6 min) held | 146 held | |
| fast; `withdraw,flap` | 103 held | | 143 held | 153 held |
| fast; default faults | 113 held | | | |
| fast; `withdraw,flap,slow-join,reset` | 105 **D9** | | | 155 **D9** |
| bulk; default faults | 104 held | | 144 held | 154 held |
| bulk; `withdraw,slow-join` and kills | 115 **D15** | 115 held | | |
| lost and damaged disks, `withdraw`; short lease | 111 held | | 147 held | |
| `withdraw,slow-join,starve` and others | 114 **D16** | 131 **D9** | 148 **D16** | |

**101206c**, at a load of up to 310: seed 105 broke D11 36 times, D12 twice and D14 32 times; 114 broke D14 27 times; 115 held.

## `twinlab chaos`: 13 runs
| `--faults` | fc338ce | 3537aaf, eee2f36 | e6b82f5 | d09dd41 |
| --- | --- | --- | --- | --- |
| `all` | 201 **kept** (1), 205 **kept** (4) | 201, 205 held | | |
| `all --timing` | 204 held | | 231 held | 241 held |
| `all --flood 200` | 202 held | 221 held (`--outage 3s`) | 232 held (`--timing`) | 242 held |
| lost disks and metadata only | | 211 held | 233 held | |

## A fleet: 7 runs
Two pairs as four processes, with etcd in the driver's. It was `test/moves`' scene with a driver that is not in the tree. For 150 s, two accounts under the recorded load and a group of two that share a folder moved without pause.
A quarter of the moves met a `--cancel`, and one connection in eight went to the wrong pair. The group's mail came by name and alias, with retries, through a script with two copies and a redirect, while the guest moved mail between the accounts.
The faults, one at a time, were kills, stops, pauses, cuts, silences and a stopped directory; 302, 304 and 306 had only kills. No disk was lost.

Seeds 301-302 (fc338ce), 303-304 (3537aaf), 305-306 (e6b82f5) and 307 (d09dd41) had 850 moves, 193 faults, 16,570 filtered deliveries and 20,287 MOVEs between accounts. Nothing was lost, doubled or bounced, no move stuck, and the group ended on one pair.
`available` is not judged, as in `test/moves`. Both pairs' faults go into one record, which excuses more than it should.
**301 failed `visible` by a fault of the driver**, which recorded the other pair's link as severed. The same record holds without those marks, and the driver was mended. For 28 repeated redirects see [N11](../bugs/N11-a-stale-open-and-a-redirect-sent-twice.md).

## `twinlab bench catchup`: 11 runs
With 10,000 or 20,000 mailboxes, five runs of the fixed tree (401, 403, 411, 412, 421) and four of 101206c (402, 403, 411, 412) ended right. **One of each failed**, with 1,000 opens a second at a load of 200 to 300:
402 on 3537aaf when an EXAMINE timed out, and 401 on 101206c for want of file descriptors. Neither was traced.

## Promise by promise
| promise | result |
| --- | --- |
| B1, D1, D30 | **Broke** on fc338ce: five messages that were moved away from a deletion were lost with damaged metadata (Q1). Held since. Only chaos found it. |
| B9, D15 | **Broke** once on fc338ce (Q2). Held since. |
| B11, D9 | **Broken.** Three UIDs for mail that was under way as the link failed (131, 142, 151): [R11](../bugs/R11-three-uids.md). Four on one side (105, 155), and more on the fake clock: [N9](../bugs/N9-three-uids-behind-a-backlog.md). |
| D16 | **Broken.** 38 commands waited 3.5 to 3.9 s in `two-silences` (114, 142, 148, 151): [R8](../bugs/R8-two-silences.md). Two waited 3.2 and 3.4 s beside a starved peer (114), at a load of 50 to 135. That was not traced, and did not show in 131, 148 or 101206c's 114. The p99 figures were not tested. |
| D25 | Held in the four runs that had a round with no break. But in 105 the choked link ended three times by itself, with a fifth of the default lease. |
| B2-B8, B10, B13, D2-D8, D10-D14, D17-D19, D21-D23 | Held in every run. B13 only as to mail that reappears. |
| D24, D26, D27, D31, D34 | Held as far as tested: quota usage; filing and redirects; moves between accounts and revocations; empty, old and replaced disks; moves between pairs. |
| B12, D20, D28 | Touched only: small catch-ups; clients that act by old UIDs; an alias that never bounced. |
| D29, D32, D33, D35-D41 | **Not tested.** |

**The checker is wrong in one count.** In 105 it says "2 breaks" where the logs have four: it misses a link that ends before status has called the pair current. So D9's "once for each break" may have held there, and in 155, whose logs were not read.
It has since been mended: it counts the links in both logs, and any that ends with no fault to explain it breaks D25, whatever the lease. With `-lease 400ms`, `slow-join`'s link of 0.5 or 1 Mbit/s does end by itself (seed 541: 11 times in 49 rounds).
With the default lease none did (542 and 543). `-doctor`'s lie for D9 was not caught in every record. The judge was blind: a break anywhere in a round excused one new UID for any mail of that round, and mail that had been moved was not judged at all. It now judges each UID by when it changed.

**Not run:** `twinlab scenario`, the simulator's million seeds, `make mutations`, `twinlab bench bully`, the full catch-up, and the costs against 101206c. Nothing after d09dd41 was checked.

## Once more, on 360fc89
By somebody else again, with fresh seeds, beside the full CI (a load of 45 to 80), on a tmpfs. All 20 runs are below, and no seed was run twice. A run took 3 minutes, or as marked.
**No run lost or doubled mail. One gave a wrong answer ([Q4](../bugs/Q4-a-recovery-miscounted-a-folder.md)), and reading found a loss ([Q3](../bugs/Q3-a-snapshot-behind-many-starts.md)). Both are fixed, by the checker, and nobody else has attacked those fixes.**

| run | 360fc89 | with Q3's fix | with Q4's too |
| --- | --- | --- | --- |
| `test/check`, default | 511 **D9** | 521 **D9** | |
| `all`, 4 min | 512 **D16** | 522 held | |
| fast; `withdraw,flap` | 513 held | 523 held | |
| bulk | 514 held | 524 held | |
| lost and damaged disks, `withdraw`; 1 s lease | 515 held | 525 held | 542 held (100 s) |
| `twinlab chaos --faults all` | 516 held | 526 held | |
| the same, `--flood 200` | 517 **validity, renumbering** | 527 held | |
| chaos with a flood and damaged metadata | | 531-534 held (100 s) | 541 held (90 s) |

- **511, 521:** one message each had three UIDs. Each was being delivered as the link failed: [R11](../bugs/R11-three-uids.md).
- **512:** ten commands waited about 3.1 s while a flapping link was silent again and again. That is taken for [R8](../bugs/R8-two-silences.md), by the times alone.
- **517** is Q4. 531 to 534 were tries to show it again, with more logging, and half of them with lost disks too.

**A second reading.** 8597e23 is right as far as it goes, but its limit of 64 ends still lost mail (Q3). e5fea9c changes only this journal, so the code that it tells of, 367eae1, was read. No fault was seen there, and nothing of it was tried.

**Not run:** a fleet, the catch-up, `--timing` and `-doctor`. bf48c35 and 0cb1c22 came later, and were in no run.

## The simulator
- **146,715 fresh seeds** from 410000001, on 360fc89, were stopped there to free the machine. Three failed: two were E1, since fixed, and one is E2, which is open ([the bugs](../bugs/README.md)). The 200,000 that should pass have not.
- **`make mutations`** on 4f5e196 was stopped after 34 of the 68 rows of `TestMutations`, which were all caught. The rest, and the rare ones, were not run as a whole.
