# RD7: `undelete --alone` doubled mail that was retried on the other side

**Fixed.**

- **Found by:** an independent record of dense catch-ups, on real processes. 1.3.0 has it too.
- **Showed:** apart, both sides took one delivery, two seconds apart. One moved it. The other expunged and undeleted it. It ended in both folders.
- **Cause:** `sameMail` wanted equal dates, and each attempt has the date of its own arrival.
- **Fix:** with the same UIDL and bytes, two dates within the retry window are one delivery's. That is the test which the other rules for retries use.
- **Left:** `followDeletedCopy` still wants equal dates, as it deletes the last copy. By reading, if a user deletes restored mail and a lost disk then brings another attempt at it, that stays.
- **Test:** `TestUndeletingAnAttemptDoublesNoOther`.
