# DC4: a new disk copied records whose bodies had gone with the old one

**Fixed.**

- **Found by:** an independent test of the fixes to DB1 to DB4, on real processes, before any release had it.
- **Showed:** status counted ten deleted messages that no side could read. `undelete` exited with 1, and a legal hold raised a loss.
- **Cause:** the new disk read its peer's bin while that was still asking for the bodies. The peer took its own records back, and nothing took back the copies.
- **Fix:** while a side awaits bodies, it shows nobody a record that lacks its own, unless that is under a hold.
- **Test:** `TestNoRecordOutlastsTheOnlyBodyOfItsMail`.
