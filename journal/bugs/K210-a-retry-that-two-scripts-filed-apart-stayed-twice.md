# K210: a retry that two scripts filed apart stayed twice

**Fixed.** It holds for mail that is filed once both sides have this release.

- **Found by:** a reading of the manual's limits, shown on real processes.
- **Showed:** a client moved one attempt's copy from Work to Done. With two of six pairs of scripts it stayed in Work too, and with one it was twice in Done.
- **Cause:** the first is [DV2's](DV2-a-retry-with-one-copy-revived-a-deleted-one.md). In the second, the other side's script had filed in Done.
- **Fix:** a side that hears of such a move drops the copy that it has filed in that folder, if the sides have yet to agree on it. See [the design](../a-copy-for-each-folder.md).
- **Changed check:** the simulator's judge accepts that drop, and no other.
- **Test:** `TestEachFolderThatAnAttemptChoseHasItsCopy` and `TestAnyStoryOfAttemptsLeavesEachChosenFolderItsCopy`.
