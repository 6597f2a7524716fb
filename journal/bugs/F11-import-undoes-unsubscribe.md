# F11: the second repeat of an import undid an UNSUBSCRIBE

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** `run 3 has subscribed to the folder again`.
- **Cause:** `arrive` stamped the subscription as the import's own.
- **Fix:** `arrive` keeps a user's choice above the arrival's stamp, so it outlasts moves too.
- **Cost:** none.
- **Test:** `TestRepeatedImportsLeaveASubscriptionAlone` (test/clients).
- **Attack:** the code was read for variants, and none was found.
