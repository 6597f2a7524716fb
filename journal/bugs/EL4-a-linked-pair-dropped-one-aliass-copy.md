# EL4: a linked, healthy pair dropped the copy for one of two aliases

**Fixed.** It holds for mail that is filed once both sides have this release.

- **Found by:** an independent reading of the merge, shown on real processes.
- **Showed:** a script filed sales@ and support@ in two folders. Each alias got its own transaction, one on each side, at once. Of 50 messages, Sales ended with 4 to 13.
- **Cause:** 1.3.0 gave a filing's only copy the delivery's own identity, wherever it went, and all aliases share that. So two filings were one fact, which has one folder.
- **Fix:** a copy's identity depends only on where it goes. See [the design](../a-copy-for-each-folder.md).
- **Cost:** a script's only copy outside INBOX needs a memo again. In memory, on a busy machine, three runs each: such a filing took 14 to 15 µs and takes 22 to 27, and a plain one took 8 to 11 and takes 10 to 11. A retry that two scripts file in different folders ends in both.
- **Test:** `TestEachFolderThatAnAttemptChoseHasItsCopy` and `TestAnyStoryOfAttemptsLeavesEachChosenFolderItsCopy`.
