# RC6: mail that was deleted before it had crossed was kept on one disk

**Partly fixed.** What is left has rank 2.

- **You see:** After one lost disk, `undelete` brings back nothing, and exits with 0.
- **When:** Mail came and was deleted while the sides were apart, and the other side was 78% full. Status said OK, and then the first side's disk was lost.
- **What to do:** Keep both disks under 75%.
- **Found by:** a check of clients' records under load.
- **Showed:** status counted five deleted messages on both sides, and after one new disk `undelete` brought back one.
- **Cause:** a record in the bin never asked for its body. Mail that came and went apart, and all that a lost disk had, was not copied either.
- **Fix:** [a side copies its peer's bin](../deleted-mail-on-both-disks.md) behind all live mail, and the pair is not safe until it has.
- **Cost:** deleted mail crosses the link. After a rebuild, "safe" waits for the whole bin, and for one call for each account.
- **Test:** `TestDeletedMailIsOnBothDisksOnceThePairIsSafe`.
- **Left:** a disk that is over 75% full copies only held mail. Of mail that came and went on a side with 1.1.0, only held mail is copied.
- **Still open:** a side that is over 75% full copies no deleted mail, and status says OK, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by reading: `worthKeeping` (internal/replication/deleted/copy.go) takes nothing while `isCrowded`, and the pair still counts as safe. A lead: copy it, and let the oldest give way. Or have status count it as on one disk. Its script in test/known is expected to fail.
