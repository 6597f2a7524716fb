# KN18: a restore from before a legal hold lifted it

**Fixed.**

- **Found by:** a check of the documented limits.
- **Showed:** both data disks were restored, and a purge then destroyed the account's mail.
- **Cause:** the hold was only among the account's records.
- **Fix:** each side lists its holds beside the witness, and merges them in at each start under their first stamps, so a later release still wins. The command is answered only once its side's list is on disk.
- **Cost:** one more file, and a step for each held account at a start.
- **Test:** `TestAHoldOutlastsBothDataFoldersUnlessItWasReleased`, `TestAHoldIsListedBeforeItIsAnswered`.
- **Left:** two new machines have no list.
