# CV8: a stream that was read apart revived expunged mail, in a folder that it had only passed through

**Fixed.** Rank 2. It was never released.

- **Found by:** [an independent test of the fixes to storage and the merge](../checks/storage-and-merge-fixes-tried.md), on real processes.
- **Showed:** a lost disk had expunged a message. Apart from the new one, the survivor moved it away and back, and then read the stream. After the link it was in that other folder.
- **Cause:** the new disk heard of the first move, and then of a deletion that had not known of it. So it saved the message.
- **Fix:** the tombstone already says that the survivor has judged later moves, and the new disk now heeds that.
- **Test:** `TestMailThatAStreamHasDeletedIsNotSavedWhereItOnlyPassed`.
