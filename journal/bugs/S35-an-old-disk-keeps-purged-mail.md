# S35: a disk from before a purge let `undelete` bring that mail back

**Fixed.**

- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Showed:** a side was restored from before a purge, and `undelete` returned what had been in its bin, and what had no tombstone any more.
- **Cause:** with no tombstone, purged mail looks like any that a rebuild drops. It was first kept as a limit, to save the space of a lasting record.
- **Fix:** [a purge is a note](../deleted-mail-on-both-disks.md#purges) that names the body. Each side drops the earlier deleted copies in the step that stores it, and bins none later.
- **Cost:** about 100 bytes for each purged body, until the account is erased.
- **Test:** `TestAPurgeReachesTheBinOfASideThatWasAway`.
- **Left:** mail that was moved to another account, or purged by 1.1.0, has no such note ([K202](K202-an-old-disk-keeps-mail-that-was-moved-and-purged.md)). If a legal hold has begun since the purge, the old disk keeps its copy.

## Under a later hold
Found by [a trial of the known faults](../checks/known-faults-tried.md), on real processes.

- **Showed:** the account came under a legal hold after the purge, a side was restored from before it, and `undelete` returned the message.
- **Cause:** under a hold a note takes nothing, and `undelete` took all that was kept.
- **Fix:** `undelete` leaves out what a note covers, hold or no hold. The hold still keeps it, for `export --deleted`.
- **Not chosen:** dropping it if the purge is older than the hold. Setting a hold again gives it a new stamp, so their order proves nothing.
- **Cost:** `undelete` looks up one note for each deleted message.
- **Test:** `TestALaterHoldKeepsAnOldDisksPurgedMailButNoUndeleteReturnsIt`.
