# AV9: a late disk's DELETE, made again after a move, took away rights that were given later

**Fixed.** Rank 3. It came with K285's fix, and was never released.

- **Found by:** [an independent test of the fixes to accounts and shared folders](../checks/account-and-router-fixes-tried.md), on real processes.
- **Showed:** the folder stayed for its new mail, but its new guest had lost it.
- **Cause:** the DELETE was made again as a client's, which revokes all that the pair knows.
- **Fix:** only the folder's fact is written. That disk's own revocations come in its lines.
- **Test:** `TestALateDisksChangesCountAfterAMoveAwayAndBack`.
