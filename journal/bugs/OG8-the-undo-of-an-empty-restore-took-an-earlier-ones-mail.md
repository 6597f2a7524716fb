# OG8: the undo of a restore that had brought nothing took an earlier restore's mail

**Fixed.** Rank 2. It was never released.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** a restore from a folder of backups brought nothing. `--undo` deleted what an earlier one had brought from an older backup there.
- **Cause:** only a batch of mail left a record, so the earlier run passed for the last.
- **Fix:** a run that reads another backup than the last one under that name first leaves a record with no mail. A plain repeat leaves none, so it can still be undone with the run that it repeats.
- **Test:** `TestTheUndoOfARestoreThatBroughtNothingTakesNothing`.
