# CV3: `--folder A --undo` took nothing once another folder had been restored from a later backup

**Fixed.** Rank 3. It came with OG8's fix, and was never released.

- **Found by:** [an independent test of the fixes to storage and the merge](../checks/storage-and-merge-fixes-tried.md), on real processes.
- **Showed:** "0 restored messages taken back", with exit status 0.
- **Cause:** the record of a run's beginning stood for every folder.
- **Fix:** it has the run's patterns, and stands only for those.
- **Test:** `TestTheUndoOfARestoreThatBroughtNothingTakesNothing`.
