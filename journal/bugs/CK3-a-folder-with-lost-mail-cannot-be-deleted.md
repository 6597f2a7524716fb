# CK3: DELETE of a folder with lost mail gets OK, and the folder stays

**Open.** Rank 3. Found by an independent test of catch-ups: test/check with the fault `lost-midway`, which it fails now and then under D22.

- **Breaks:** D19 and D14: a command that got OK has not done what it says. Nothing is lost.
- **Shows:** a disk is lost when a message's record has crossed and its body has not. The pair calls it lost, and hides it. A client deletes that folder, which looks empty, and gets OK. LIST still has it, with a new UIDVALIDITY. The script shows it in 3 of 3 runs; its control holds.
- **Cause:** internal/core/merge/folders.go, `Delete`, spares hidden mail on purpose (`TestDeletingAFolderSparesTheMailThatItsSideHides`), and a folder with mail exists. The manual doesn't say so.
- **1.1.0** has it too.
- **Idea:** sparing the mail is right, as a backup can still repair it. Answer NO while the folder has mail that is known to be lost, and name `twinbox loss`. Or have an issue make it a limit, and only then teach test/check's `judgeSteps`.
