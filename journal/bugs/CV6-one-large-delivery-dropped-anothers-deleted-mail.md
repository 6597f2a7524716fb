# CV6: one large delivery dropped another user's deleted mail, on a disk that was nearly empty

**Fixed.** It was never released.

- **Found by:** an independent test of a cure for [K318](K318-discarded-mail-defers-other-users-mail.md), on real processes.
- **Showed:** an EXPUNGE came in the same second as another account's large delivery. At 9% of the budget, `undelete` had 16 of 60 messages.
- **Cause:** that cure took one second's growth of the store and of the bins for a flood.
- **Fix:** it was taken out. Deleted mail gives way only above 75%.
- **Test:** `TestNoDeletedMailGivesWayOnADiskWithRoom`.
