# EL5: deleting one alias's copy deleted the other's, which that side never saw

**Fixed.** It holds for mail that is filed once both sides have this release.

- **Found by:** an independent reading of the merge, shown on real processes.
- **Showed:** apart, each side took one alias. A client expunged the copy in Sales, and the one in Support went too.
- **Cause:** [EL4's](EL4-a-linked-pair-dropped-one-aliass-copy.md).
- **Fix:** [EL4's](EL4-a-linked-pair-dropped-one-aliass-copy.md).
- **Test:** `TestEachFolderThatAnAttemptChoseHasItsCopy` and `TestAnyStoryOfAttemptsLeavesEachChosenFolderItsCopy`.
