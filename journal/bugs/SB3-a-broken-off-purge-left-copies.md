# SB3: a purge that broke off left deleted copies

**Fixed.**

- **Found by:** an independent test of the fix for OP3.
- **Showed:** the peer froze during `--purge`. A second run exited with 0, and `undelete` then brought back one batch.
- **Cause:** that fix made the call to both bins after the change, and not before it. If it failed, no message was left to name those bodies by.
- **Fix:** [the purge's note](../deleted-mail-on-both-disks.md#purges) is stored with the change, and needs no call. Beside a peer with 1.1.0 the call also comes first.
- **Cost:** none.
- **Test:** `TestAPurgeReachesTheBinOfASideThatWasAway`. The order beside 1.1.0 was checked on real processes, and has no test here.
