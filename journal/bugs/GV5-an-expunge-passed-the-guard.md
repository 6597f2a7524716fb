# GV5: with `keep_deleted = 0`, an expunge destroyed mail whose legal hold lay unread

**Fixed.**

- **Found by:** an independent attack on the guard, on real processes.
- **Showed:** both messages were gone when the hold arrived.
- **Cause:** the bin took nothing.
- **Fix:** it keeps all deleted mail while a loss is unread, and drops that afterwards.
- **Test:** `TestDeletedMailIsKeptWhileAHoldMayLieUnreadThoughNoneIsOtherwise`.
