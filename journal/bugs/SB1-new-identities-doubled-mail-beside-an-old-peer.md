# SB1: beside 1.1.0, a retry doubled mail that both sides had filed alike

**Fixed.** It came with an attempt to fix KN11.

- **Found by:** an independent test of the fixes for retries.
- **Showed:** in a mixed pair, each side took an attempt for `user+Lists@`, and a user moved or deleted one. The other stayed.
- **Cause:** the two releases gave that copy different identities.
- **Fix:** a script's copies have 1.1.0's identities again. At first that was only beside 1.1.0, but the new ones also [lost mail](CT1-a-filtered-repeat-was-lost-after-a-long-partition.md).
- **Cost:** KN11, KN14 and KN15 are open.
- **Test:** `TestAScriptsCopyIsNamedAfterItsOwnFolder`.
