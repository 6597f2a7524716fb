# S35: a disk from before a purge let `undelete` bring that mail back

**Partly fixed.** What is left has rank 2.

- **You see:** `undelete` brings back a message that was purged.
- **When:** The account came under a legal hold after the purge, and a side was then restored from a backup from before it.
- **What to do:** Read `--dry-run` before you undelete.
- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Showed:** a side was restored from before a purge, and `undelete` returned what had been in its bin, and what had no tombstone any more.
- **Cause:** with no tombstone, purged mail looks like any that a rebuild drops. It was first kept as a limit, to save the space of a lasting record.
- **Fix:** [a purge is a note](../deleted-mail-on-both-disks.md#purges) that names the body. Each side drops the earlier deleted copies in the step that stores it, and bins none later.
- **Cost:** about 100 bytes for each purged body, until the account is erased.
- **Test:** `TestAPurgeReachesTheBinOfASideThatWasAway`.
- **Left:** mail that was moved to another account, or purged by 1.1.0, has no such note. If a legal hold has begun since the purge, the old disk keeps its copy.
- **Still open:** a legal hold lets a restored side bring purged mail back, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: under a hold, an old disk keeps its copy in spite of the purge's note. A lead: obey a purge that is older than the hold. If a hold is meant to keep all that can still be found, leave such mail out of `undelete`. Its script in test/known is expected to fail.
