# K205: after a restore of etcd, an account that had been restored is erased

**Open.** Rank 2. No fix has been tried.

- **You see:** An account's mail is erased for good, while status is critical and still says to restore it. New mail is deferred, and not bounced.
- **When:** It was removed before etcd's snapshot, and restored after it. etcd went back, and nobody redid the command within `keep_removed`.
- **What to do:** After [restoring etcd](../../docs/fleet.md#restoring-etcd), redo each command that status names.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: the pair knows that the restore has taken the name away, but the expiry of removed accounts doesn't ask.
- **A lead:** erase no account that status names in this way.
- **Test:** its script in test/known, which is expected to fail.
