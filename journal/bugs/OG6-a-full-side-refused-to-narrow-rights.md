# OG6: a full side refused to narrow a guest's rights

**Fixed.** Rank 3. It was never released.

- **Found by:** [an independent test of the guards](../checks/guards-and-tools-tried.md), on real processes.
- **Showed:** `SETACL folder guest l`, for a guest with `lrs`, got `NO [UNAVAILABLE]`, and the guest read on.
- **Cause:** only a change that granted nothing was spared the ration, and a whole list always grants something.
- **Fix:** so is each that adds nothing to the rights that are held.
- **Test:** `TestAFullSideTakesRightsAwayHoweverThatIsPut`.
