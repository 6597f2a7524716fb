# GV6: `host lost` did not end the guard if no host was left to stand in

**Fixed.**

- **Found by:** an independent attack on the guard, on real processes.
- **Showed:** status went on naming `host lost`.
- **Cause:** the order keeps a lost stand-in if there is no other, and the sides went on waiting for it.
- **Fix:** once the pair is safe, its agents take that stand-in out of the settings, which a reload obeys. They put it back if the host returns.
- **Test:** `TestALostStandInIsNotWaitedForThoughNoHostCanTakeItsPlace` and `TestAReloadTakesAStandInOutButAddsNone`.
