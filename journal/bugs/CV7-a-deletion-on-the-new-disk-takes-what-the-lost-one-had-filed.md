# CV7: a new disk's moves pass for knowledge of the lost disk's

**Partly fixed.** Rank 2. No mail is lost by it any more.

- **You see:** A message that was expunged is still there.
- **When:** A lost disk had expunged it by way of another folder. On the new disk it was moved away and back before the stand-in was read.
- **What to do:** Delete it again.
- **Found by:** [an independent test of the fixes to storage and the merge](../checks/storage-and-merge-fixes-tried.md), on real processes.
- **Showed:** also the other way round: the lost disk had filed a message, it was deleted by way of Trash on the new one, and it ended in no folder.
- **Cause:** a message has one stamp for each side's last move, and both disks are that side. So the later of their moves seems to have known of the earlier.
- **Fix:** for the loss. Before a stream's move meets a tombstone, that gives up the stamps of the new disk's moves, and goes by its stops, which show what it knew.
- **Left:** a stream's deletion meets a live message, whose stops are on the new disk and not on the reader's.
- **Test:** `TestALostDisksMoveSavesMailThatItsSuccessorHasMovedAndDeleted`. Its script in test/known shows what is left, and is expected to fail.
