# FH11: a host that reboots more often than the grace is never replaced, and nothing pages

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** after 7 graces the pair was "waiting" on one copy.
- **Cause:** each start of the agent begins its sides' grace again.
- **Fix:** the healer pages `overdue` once the survivor has heard nothing for two graces. It doesn't replace the side on that word alone, as that may only be slow to start.
- **Test:** `TestIllHosts`.
