# CV10: after a second lost disk, a late grant took restored mail out of its folder

**Fixed.** Rank 2. It is what [CV1](CV1-a-late-grant-took-old-restored-mail-out-of-its-folder.md)'s fix had left, and was never released.

- **Found by:** [an independent test of the fixes to storage and the merge](../checks/storage-and-merge-fixes-tried.md), on real processes.
- **Showed:** as CV1, on a pair that had lost a disk before.
- **Cause:** a stream can be read before its account hears of the new disk. It then went by the note of the earlier loss.
- **Fix:** the note says which loss it is of. Without one, the log still has all that the lost disk lacked.
- **Test:** `TestALateGrantLeavesMailThatItsMakerKnewToBeBack`.
