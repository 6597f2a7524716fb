# Q1: on a pair that had been rebuilt, damaged metadata still destroyed moved mail

**Fixed.**

- **Found by:** whoever ran [the check of the promises](../checks/after-the-first-fixes.md).
- **Showed:** `twinlab chaos --faults all --duration 0 --seed 201` broke `kept`. Apart, b moved a message to Work and a deleted the folder that it had been in. Then a log of b's was damaged. The message was nowhere in the end.
- **Cause:** since [K2](K2-move-on-an-old-disk.md), a late disk's move rescues only if that disk had seen the pair's last rebuild (`Renewed`). A recovery did not carry that over, so it said "none". K2's tests used pairs that had never been rebuilt, where that is true.
- **Fix:** the outbox's copies have the stamp, and a recovery takes it from those or from what can be read of the account.
- **Cost:** a new field in the outbox, of a few bytes for each copy, once the pair has been rebuilt.
- **Test:** `TestAMoveRescuesAfterDamageOnAPairThatHasBeenRebuiltBefore` (`stories`).
