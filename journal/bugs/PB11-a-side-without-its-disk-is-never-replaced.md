# PB11: a side whose only disk is detached is never replaced

**Fixed.**

- **Found by:** a search of other projects' bug reports for their like, shown on real processes.
- **Showed:** it stayed linked, and deferred all mail. The pair was "catching up" for good.
- **Cause:** the data folder's own volume never dies, so the side was never `Broken`.
- **Fix:** a side that has had no volume for the whole grace is replaced.
- **Test:** `TestASideIsReplacedOnceItsDiskHasFailedOrIsFullAndDrained`.
