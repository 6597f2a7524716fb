# KN6: after a restore of etcd, an account that was added since bounced

**Fixed.**

- **Found by:** a check of the known issues.
- **Showed:** `550 5.1.1` within seconds, and status said OK.
- **Cause:** the directory's silence was taken for its word.
- **Fix:** nobody calls a name unknown until all pairs have reported. Each first tells the fleet which names and aliases it has lost. Those are deferred and named in status, and return to their pair and key if they are added again. See [what the directory knows](../what-the-directory-knows.md).
- **Cost:** unknown names get 451 until the last pair has reported or been excused.
- **Left:** nobody waits for a pair that the restore has taken away too. While that is down, only a router with an earlier copy defers its names.
- **Test:** `TestANameThatARestoreHasTakenAwayIsDeferredEverywhere`, `TestARouterDefersTheNamesOfAPairThatARestoreHasTakenAway`, `TestTheAliasOfARemovedAccountHasNotVanished`.
