# KL12: `restore account` puts private mail in a folder that is shared while it runs

**Fixed.**

- **Found by:** an independent reading of what OP5 had left, shown on real processes.
- **Showed:** while INBOX was being restored, the user gave a shared folder the name of a private one that was gone. Its mail went there. That breaks D32 and D37.
- **Cause:** the command chose all folders as it began.
- **Fix:** each batch says who could read its mail, and the server chooses in the change that files it, by [the one rule](../putting-mail-back.md). That covers `--into` too.
- **Test:** `TestARestorePutsNoMailInAFolderThatIsSharedWhileItRuns`, `TestMailIsPutBackOnlyWhereItsReadersCouldReadIt`.
