# K205: after a restore of etcd, an account that had been restored is erased

**Fixed.**

- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Showed:** an account was removed before etcd's snapshot, and restored after it. etcd went back, and nobody redid the command. After `keep_removed` the mail was erased, while status still said to restore the account.
- **Cause:** the pair knew that the restore had taken the name away, but the expiry of removed accounts didn't ask.
- **Fix:** nothing of a pair expires while it has such a name, by the side's own copy or by what the pair has told the directory. It is not by name, as the account may have been renamed too.
- **Cost:** that pair's other removed accounts wait too, for as long as status is critical. `account erase` doesn't wait. One more read of etcd for each expiry.
- **Test:** `TestNothingExpiresWhileARestoreHasTakenANameAway`.
