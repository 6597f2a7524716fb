# BU5: `twinbox seed` takes a side that is 7% rebuilt for whole, and so does the restore of that seed

**Fixed.**

- **Found by:** an independent check of backups and upgrades, on real processes.
- **Showed:** a seed of a side that had all records and 7 of 100 bodies exited with 0, and so did its restore. That breaks D80, D81 and D63.
- **Cause:** a seed went by the files that its source had, and never asked which messages have no body.
- **Fix:** a linked side that is being rebuilt refuses. Each pass also counts the bodies that it lacks, and the command exits with 1 for those that two passes in a row have lacked: on a linked side a few are always on their way.
  Such a seed is still ready for the healer, or a pair with one lost message could never get a second disk.
- **Test:** `TestASeedEndsThoughTheSurvivorHasLostAFile`. The refusal has no test of its own.
