# RY1: a promoted retry's old UID changed its date

**Fixed.**

- **Found by:** an independent check of a record against the promises.
- **Showed:** each side took and showed an attempt at one delivery while apart. After the promotion, a session that had yet to be told got the other attempt's INTERNALDATE under its old UID.
- **Cause:** an old UID was answered with the new entry, which has only one of the two dates.
- **Fix:** the record of a promotion keeps the old entry's dates.
- **Cost:** 12 bytes for each promoted UID, for the retry window.
- **Test:** `TestAPromotedUIDKeepsItsDate`.
