# AV5: after a stay on a pair with 1.3.0, a late disk's RENAME undid a later one

**Fixed.** Rank 3. It came with K285's fix, and was never released.

- **Found by:** [an independent test of the fixes to accounts and shared folders](../checks/account-and-router-fixes-tried.md), on real processes.
- **Showed:** the folder took the name that a lost disk had given it earlier.
- **Cause:** 1.3.0 sends no earlier stamp, and its absence passed for the oldest.
- **Fix:** a folder that comes without one keeps the old rule.
- **Test:** `TestALateRenameLosesToAMoveThatHasBroughtNoStamps`.
