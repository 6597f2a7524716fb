# DV2: a retry that made one copy brought back one that was expunged

**Fixed.** It holds for mail that is filed once both sides have this release.

- **Found by:** an independent reading of the merge, shown on real processes.
- **Showed:** side a filed in Work and Archive, and the user expunged it in Work. A retry on b, which filed in Work alone, stayed.
- **Cause:** the identity of the copy in Work depended on how many copies there were.
- **Fix:** [EL4's](EL4-a-linked-pair-dropped-one-aliass-copy.md).
- **Test:** `TestEachFolderThatAnAttemptChoseHasItsCopy` and `TestAnyStoryOfAttemptsLeavesEachChosenFolderItsCopy`.
