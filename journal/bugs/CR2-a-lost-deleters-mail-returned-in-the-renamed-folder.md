# CR2: mail that a lost disk had got and deleted returned in the folder that its peer had renamed

**Fixed.** Rank 2. It came with K280's fix, and was never released.

- **Found by:** [an independent test of the merge](../checks/merge-and-catch-up-tried.md), on real processes.
- **Showed:** apart, a got mail in a folder, and deleted the folder. Side b renamed it. After a's stream had been read, it had that mail.
- **Cause:** [CR5](CR5-a-partition-revived-a-copy-that-its-side-had-deleted.md)'s. A stream has the line that made the message, which a link leaves out.
- **Fix:** CR5's.
- **Test:** `TestARenameSavesNoMailThatItsSideNeverHadOrHasDeletedTheFolderOf`.
