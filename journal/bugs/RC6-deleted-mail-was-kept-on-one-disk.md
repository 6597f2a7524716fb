# RC6: mail that was deleted before it had crossed was kept on one disk

**Fixed.**

- **Found by:** a check of clients' records under load.
- **Showed:** status counted five deleted messages on both sides, and after one new disk `undelete` brought back one.
- **Cause:** a record in the bin never asked for its body. Mail that came and went apart, and all that a lost disk had, was not copied either.
- **Fix:** [a side copies its peer's bin](../deleted-mail-on-both-disks.md) behind all live mail, and the pair is not safe until it has.
- **Cost:** deleted mail crosses the link. After a rebuild, "safe" waits for the whole bin, and for one call for each account.
- **Test:** `TestDeletedMailIsOnBothDisksOnceThePairIsSafe`.
- **Left:** a disk that is over 75% full copies only held mail. Of mail that came and went on a side with 1.1.0, only held mail is copied.
