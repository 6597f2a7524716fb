# FH5: a side whose disk hangs is never replaced

**Fixed.**

- **Found by:** an independent reading of the healer, shown on real processes.
- **Showed:** after 17 graces there was no seed, and the page blamed the network.
- **Cause:** the side still answered its agent, so it counted as up.
- **Fix:** a side that has hung for the whole grace counts as dead.
- **Test:** `TestASideIsReplacedOnceItsDiskHasFailedOrIsFullAndDrained`.
