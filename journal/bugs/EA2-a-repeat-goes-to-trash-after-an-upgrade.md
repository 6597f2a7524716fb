# EA2: DC3 still showed, if 1.1.0 had made the deletion

**Fixed.** 1.1.0 loses that message.

- **Found by:** an independent test of the fixes to the core.
- **Showed:** apart, side a on 1.1.0 took mail, and its user moved it to Trash and expunged it. Over a retry window later b took the same bytes. After the meeting that new message was in Trash.
- **Cause:** DC3's fix goes by the date in the passage, and a tombstone of 1.1.0 has none.
- **Fix:** such a passage leaves a delivery in INBOX, if this side has taken it since the sides last agreed. The deletion follows, and the ages decide.
- **Cost:** if it was a retry, it shows in INBOX until that deletion has crossed.
- **Test:** `TestADeletionWithNoDateTakesNoRepeatToTrash`.
- **Left:** by reading, a repeat that was delivered to another folder still follows the move. Leaving a retry there could bring back a folder that has been deleted, and retries are far more common.
