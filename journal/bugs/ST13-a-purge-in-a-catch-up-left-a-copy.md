# ST13: a purge during a catch-up left a deleted copy

**Fixed.**

- **Found by:** an independent test of storage.
- **Showed:** `undelete` brought back a message whose purge had exited with 0.
- **Cause:** the purge was a call, which overtook the earlier deletion in the backlog.
- **Fix:** [a purge is a note](../deleted-mail-on-both-disks.md#purges) that names the body. Each side drops the earlier deleted copies in the step that stores it, and bins none later.
- **Cost:** about 100 bytes for each purged body, for as long as the account stays on its pair.
- **Test:** `TestAPurgeReachesTheBinOfASideThatWasAway`.
- **Left:** a side with 1.1.0 obeys only the call.
