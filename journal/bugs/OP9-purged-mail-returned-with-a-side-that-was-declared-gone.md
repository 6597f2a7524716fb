# OP9: purged mail returned with a side that had been declared gone

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** `undelete` brought it back once that side was repaired.
- **Cause:** the call that drops earlier copies never reached that side.
- **Fix:** [a purge is a note](../deleted-mail-on-both-disks.md#purges) that names the body. Each side drops the earlier deleted copies in the step that stores it, and bins none later.
- **Cost:** about 100 bytes for each purged body, for as long as the account stays on its pair.
- **Test:** `TestAPurgeReachesTheBinOfASideThatWasAway`.
