# FH18: a change of keys beside a stopped stand-in stopped every move of a pair

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real hosts.
- **Showed:** as [FH6](FH6-an-old-stand-in-stopped-every-move.md).
- **Cause:** `NextRotation` asked nothing about the stand-in.
- **Fix:** it refuses until that host is alive, and both sides have reached it with both keys.
- **Test:** `TestAnOldKeyStaysUntilTheStandInHasBeenReachedWithBoth`.
