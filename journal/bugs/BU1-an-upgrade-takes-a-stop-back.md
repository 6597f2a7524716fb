# BU1: `fleet upgrade` and `fleet restart` take an operator's `host stop` back

**Fixed.**

- **Found by:** an independent check of upgrades, on real processes.
- **Showed:** the other side's host could then be stopped too, and this one's sides were replaced after the grace.
- **Cause:** an upgrade wrote its own deadline over the stop's, and cleared that at its end.
- **Fix:** the wish keeps the operator's time beside it.
- **Test:** `TestAnUpgradeLeavesAStopAsItWasAndRunsOut`.
