# MW4: a seed was given up for a survivor that had gone back to a snapshot

**Fixed.** Seeds were in no release.

- **Found by:** an independent reading of the rule for deleting a seed.
- **Showed:** b is lost, and a new machine takes a seed of a. Side a then goes back to an earlier snapshot, witness and all. The next pass took its older records, and dropped the newer files. Or the rebuild ended, and the seed was deleted. It had the last copy of the mail since the snapshot.
- **Cause:** a seed knew its source by the pair and the birth, which a snapshot shares.
- **Fix:** it also notes how far the source had got. One that falls short of that is another data folder: a pass is refused, and a seated seed is kept, with its warning.
- **Left:** a snapshot with its memory goes on in the same run, and passes for the original once it has counted as far.
- **Test:** `TestASeedOutlastsARollbackOfTheSurvivor`.
