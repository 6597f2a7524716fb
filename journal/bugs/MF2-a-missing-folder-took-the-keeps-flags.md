# MF2: a missing folder took the keep's flags too

**Fixed.**

- **Found by:** an independent test of CY1's fix, which had caused it.
- **Showed:** a script flagged mail for `u0+Tag@`, and filed a copy in Tag, which was missing. INBOX's copy had no flag.
- **Cause:** `distinct` joined the copy and the keep, which named one folder, before the copy's flags were dropped.
- **Fix:** the keep's flags are carried apart from the others.
- **Cost:** none.
- **Test:** `TestTheFlagsForAMissingFolderDoNotGoToInbox`.
