# CR1: mail that a lost disk's RENAME saved lost that disk's flag changes

**Fixed.** Rank 2. 1.3.0 lost the mail itself.

- **Found by:** [an independent test of the merge](../checks/merge-and-catch-up-tried.md), on real processes.
- **Showed:** apart, a read some mail and renamed its folder, which b deleted. Side a's disk was lost. The mail was kept, but was unread again.
- **Cause:** the flags' line came before the RENAME's, met a tombstone from which nothing yet saved the message, and was dropped.
- **Fix:** a lost disk's flags are merged into the facts that a DELETE keeps for such a RENAME.
- **Test:** `TestMailThatALostDisksRenameSavesKeepsThatDisksFlags`.
