# EC6: after a restore of etcd a rename can't be redone, and new mail goes to a double

**Open.** Rank 2. It is what is left of DF7, in which the newcomer read the first owner's mail.

- **Found by:** an independent test of the fixes to accounts and fleets.
- **Shows:** After the snapshot, di is added and renamed to dora, and a newcomer gets the name di. `account follow` runs during the restore, and adds dora as new.
  That double takes mail for some seconds. Then both are on hold, and the rename is refused, as dora has had an owner.
- **Cause:** The follower adds names before any pair has said whose mail it has.
- **Done:** The first step of a restore now keeps the follower away too. That is no fix.
- **Weighed, and not built:** To add no name until all pairs have reported their vanished accounts' ids, so that a row gets its old key. That is the cure, but one pair that is down would then stop all new accounts. To withhold the double alone leaves the rename refused.
