# EC6: after a restore of etcd a rename can't be redone, and new mail goes to a double

**Fixed.** Rank 2. It was what was left of DF7, in which the newcomer read the first owner's mail.

- **Found by:** an independent test of the fixes to accounts and fleets.
- **Showed:** After the snapshot, di is added and renamed to dora, and a newcomer gets the name di. `account follow` runs during the restore, and adds dora as new.
  That double takes mail for some seconds. Then both are on hold, and the rename is refused, as dora has had an owner.
- **Cause:** The follower added names before any pair had said whose mail it has.
- **Fix:** Each pair reports the keys and ids that the directory has forgotten (`forgotten.go`). Until all have, the follower adds no row that has an id.
  It then refuses a row whose mail is under another name, and puts that name's new owner on the pair that has the mail. So the rename can be redone.
- **Cost:** After a restore, a pair that is down keeps such new accounts waiting, until `pair excuse`. Their mail is deferred. The bulletin keeps a key for each forgotten account, and one for each side.
- **Limit:** 1.1.0 never reports, so the follower doesn't wait for a side that ran it at the time of the snapshot. Nor does it for a pair that is later than the snapshot.
- **Test:** `TestARenameThatARestoreHasForgottenGetsNoDoubleAndCanBeRedone`.
