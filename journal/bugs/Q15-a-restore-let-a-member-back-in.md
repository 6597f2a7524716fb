# Q15: a restore let a member who had been shut out back into a shared mailbox

**Fixed.**

- **Found by:** an independent check of accounts and logins.
- **Showed:** while side b was down, a member was taken out of a shared mailbox, and that was removed. A later `account restore` on b let the member read it again, on both sides. Status said OK. A quota was undone likewise.
- **Cause:** b kept its own old line for the restore. The peer's settings were copied only into a live line, and counted as heard all the same. [K13](K13-rename-undoes-a-password.md) had cured that for the password alone.
- **Fix:** the line with the later `account set` gives the quota and the members, whichever side has it, and whether it is in the file or saved for a restore.
- **Cost:** none.
- **Test:** the tests marked `Bug Q15` (`roster`), one of them with random commands in random orders of hearing.
- **Limits:** a line that an earlier build has saved stays as it is.
