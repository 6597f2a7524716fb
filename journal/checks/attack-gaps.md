# Attack on the fixes for gaps (O1, O9, O7, K6, K10, U9, S10)

By somebody who wrote none of them.

## What was tried
- **Random histories of disks**, on two nodes with a fake clock. Each had seven steps: a restart, an empty disk, any earlier copy of one side or of
  both at once, a backup beside an empty disk, or a snapshot with its witness beside an empty disk. Mail that a returned disk held had to be shown. While
  a side was sound, nothing might be revived, and no gap reported. About 1 in 150 lost mail, each after a snapshot: see [O9](../bugs/O9-right-disks-emptied.md).
  With the fix, 2,000 fresh ones passed. These were scratch tests. The cases that they found are in `node`'s `gap_test.go`.
- **replace-a-disk.md and restore.md on real processes**, each with 17 slips and with none: either side or both killed, before the link or in the rebuild;
  the peer down; `resume` or `declare-gone`; either witness missing; a start before the restore; a second restore; the old disk put back early or late;
  the wrong disk wiped; the peer on a bare mount point. The check counted each inbox on both sides. All 36 kept all mail. 35 revived nothing, and ended with
  `status`, `loss` and `verify` OK. A restored side that met its peer's bare mount point brought back drafts that had been deleted since the backup, and was critical: O9's remainder.
- **An account that moved in or out since the backup**, and then a late disk: held.
- **A replaced machine whose host is then lost**: broke, and has been fixed since. See [O1](../bugs/O1-source-lost-in-a-rebuild.md).
- **`resume` on an empty folder that then meets another** counts as acknowledged. That was left: the prompt says that what the disk lacks stays missing,
  there are no bodies to keep, and a disk that turns up is still merged.

Not tried: a fleet, a late disk with an erased account (only read), and damage to the metadata.

## The changed checks
| change | verdict |
| --- | --- |
| Leftovers allow pinned tombstones of mail that was not delivered | Looser, but only after a salvage, and by just the cost that O1 records. |
| `noteLost` no longer excuses a side that is forgetting | Stricter. |
| `unearth` gives the peer its own empty disk | The test was wrong. As strict. |
| `Lineage` | New. It excuses O9's remainder, and says so. It takes a lost message that vanishes while clients work as expunged, without seeing that command. |
| The mutation rows | Those that changed take out the same rules, in their new words. |

Seed 773007809 was the judge's fault, and no loss. A client's EXPUNGE took a `\Deleted` message that was hidden for its lost body. On the commit at which it failed, it passes with only the judge's later cure.

## A second look
By somebody else, at the fix for snapshots. Two variants still emptied a right disk, and are fixed: many starts of the snapshot's server, and snapshots of both machines at once, followed by a new disk. See [O9](../bugs/O9-right-disks-emptied.md).
Both were seen to lose mail before the fix. 500 random histories of restarts, empty disks, old copies and pairs of backups ended with the same mail and the same number of gaps with it as without.
The 250 that always had a sound side lost nothing, revived nothing and had no gap. That was a scratch test, and the new fix has had no other reader.

## A third look
By somebody else again, who also wrote the cure for deleted mail in [O9](../bugs/O9-right-disks-emptied.md). Its next reader found that it lost mail, which the runs below had missed, and it was undone.
- **2,700 random histories** on two nodes, as a scratch test. Clients added, deleted and moved mail. Disks were copied, some while they had mail of their own. Both were then lost, and the copy that was left took deliveries, was recovered or was resumed,
  before it met an empty disk or another copy. Other copies came back, with restarts in their rebuilds. Nothing that a returned disk held and no client had deleted was lost or doubled, and the sides agreed. Revival was not judged. This covers U9, Q4 and S2 only as far as sound files go.
- **The simulator**, 42,000 fresh seeds with the cure. In 30,000 of them it deleted 1,190 messages again, and no judge objected.
- **Q3's cost** was measured, and broke a narrow link: [G2](../bugs/G2-a-long-hello.md), fixed.
- **S10**, on real processes: a side that was resumed with no witness then lost its new witness, its `meta`, both or neither, and was resumed again or not. All 8 ended with all mail.
- **Only read:** O7, Q4's fix and `PeerCovers`. The last has one hole, which was not tried: if a side's peer is replaced by an empty machine that runs 101206c, the handoffs that are still in its log go to a peer that files them again. That is now closed: see [N6](../bugs/N6-copies-of-copies.md).
