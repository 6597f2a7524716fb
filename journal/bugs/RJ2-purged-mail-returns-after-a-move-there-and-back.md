# RJ2: purged mail returned after a move there and back

**Fixed.** Found by an independent test of the record under load.

- **Showed:** mail was purged, and the account moved to another pair and back. A side was restored from before the purge, and `undelete` brought that mail back.
- **Cause:** the old pair drops a purge's note with the account, and the move didn't carry it.
- **Fix:** a parcel has the notes, and the new pair keeps their stamps. They have a field of their own, as 1.1.0 would stamp them afresh.
- **Not chosen:** keeping the notes on the old pair. That misses a purge on the other one.
- **Cost:** each pass of a move reads them all, and the first sends them. A move no longer clears them ([TB4](TB4-each-purged-message-leaves-a-record-for-good.md)).
- **Left:** a move to or from a server with 1.1.0 drops them.
- **Test:** `TestAPurgeMovesWithItsAccountAndSparesLaterDeletions`.
