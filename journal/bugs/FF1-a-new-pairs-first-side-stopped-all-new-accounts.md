# FF1: in a fleet that was ever restored, a new pair's first side stopped all new accounts

**Fixed.** EC6's fix brought it.

- **Found by:** an independent test of that fix.
- **Showed:** long after a restore of etcd, one side of a new pair started. `account follow` then added no row with an id.
- **Cause:** it waited for that side's report, which a side that has seen no restore makes only once it is linked.
- **Fix:** a side enlists with the directory's revision, and is waited for only after a later restore.
- **Test:** `TestASideThatBeganAfterARestoreHoldsUpNoNewRow`.
