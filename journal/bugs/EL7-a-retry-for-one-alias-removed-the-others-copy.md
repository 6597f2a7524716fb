# EL7: a retry for one alias removed the copy that the other alias had

**Fixed.** It holds for mail that is filed once both sides have this release.

- **Found by:** an independent reading of the merge, shown on real processes.
- **Showed:** side a took both aliases, and b a retry for the second. The first's copy went.
- **Cause:** [EL4's](EL4-a-linked-pair-dropped-one-aliass-copy.md). The merge moved the shared fact to Support, and dropped the second copy there as its double.
- **Fix:** [EL4's](EL4-a-linked-pair-dropped-one-aliass-copy.md).
- **Test:** `TestEachFolderThatAnAttemptChoseHasItsCopy` and `TestAnyStoryOfAttemptsLeavesEachChosenFolderItsCopy`.
