# FL2: a pair that joined a fleet forgot its removed accounts

**Fixed.**

- **Found by:** an independent test of fleets.
- **Showed:** a removed account under a hold was in no list, and `pair remove` gave up its only copy.
- **Cause:** the directory heard only that the name had had an owner.
- **Fix:** once its accounts are imported, the pair records each removal whose mail it still has. The fleet lists, holds, exports and erases those. `pair remove` also asks the pair.
- **Cost:** `keep_removed` begins again for them. A warning in status was rejected: under a hold nothing could have ended it.
- **Test:** `TestARemovedAccountUnderALegalHoldJoinsTheFleetWithItsPair`.
- **Left:** the fleet can't restore such an account, as a pair may not vouch for a password.
