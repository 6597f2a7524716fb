# S35: a disk from before a purge let `undelete` bring that mail back

**Fixed.**

- **Found by:** [the attack on deleted mail](../checks/attack-deleted-mail.md).
- **Showed:** a side was restored from before a purge, and `undelete` returned what had been in its bin, and what had no tombstone any more.
- **Cause:** with no tombstone, purged mail looks like any that a rebuild drops. It was first kept as a limit, to save the space of a lasting record.
- **Fix:** [a purge is a note](../deleted-mail-on-both-disks.md#purges) that names the body. Each side drops the earlier deleted copies in the step that stores it, and bins none later.
- **Cost:** about 100 bytes for each purged body, until the account is erased.
- **Test:** `TestAPurgeReachesTheBinOfASideThatWasAway`.
- **Left:** mail that was moved to another account, or purged by 1.1.0, has no such note. If a legal hold has begun since the purge, the old disk keeps its copy.
