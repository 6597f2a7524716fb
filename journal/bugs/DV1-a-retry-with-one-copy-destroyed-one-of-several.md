# DV1: a retry that made one copy destroyed a copy of an attempt that made several

**Fixed.** It holds for mail that is filed once both sides have this release.

- **Found by:** an independent reading of the merge, shown on real processes.
- **Showed:** side a filed in INBOX and Work, and b the retry in Work alone. The copy in INBOX went.
- **Cause:** [EL4's](EL4-a-linked-pair-dropped-one-aliass-copy.md). The copy in INBOX had that identity too.
- **Fix:** [EL4's](EL4-a-linked-pair-dropped-one-aliass-copy.md).
- **Test:** `TestEachFolderThatAnAttemptChoseHasItsCopy` and `TestAnyStoryOfAttemptsLeavesEachChosenFolderItsCopy`.
