# CR5: a partition revived a copy that its side had deleted, and a folder that both had

**Fixed.** Rank 1. It came with K280's fix, and was never released.

- **Found by:** [an independent test of the merge](../checks/merge-and-catch-up-tried.md), on real processes.
- **Showed:** on a, a message was copied into a folder, which was then deleted. On b the folder was moved to Trash, and deleted there. After the link both were back.
- **Cause:** a copy's line crosses even if it has been deleted, so b had it for a moment. A RENAME then saved it, though b had never shown it, and had deleted the folder since.
- **Fix:** a side that is unlinked deletes mail that has never crossed as an EXPUNGE would, so no RENAME saves it, by any way of crossing. And a RENAME saves nothing once its own side has deleted the folder.
- **Cost:** a message that had crossed, but whose confirmation was lost at the cut, goes with the DELETE. `undelete` has it.
- **Test:** `TestARenameSavesNoMailThatItsSideNeverHadOrHasDeletedTheFolderOf`.
