# BH3: `restore account` puts private mail in a shared folder that has taken its name

**Fixed.**

- **Found by:** an independent test of restores.
- **Promise:** D37, D27 and D32: no user reaches another's mail but by rights.
- **Showed:** a user deletes the private folder `Staff`, and later makes and shares a new one of that name. `restore account` puts the old mail there, and the guest reads it. There is no fault. OP5's page names this as a lead.
- **Cause:** ops/backup/account.go finds the folder by its name. Only `undelete` asks `FolderToReturnTo`.
- **In 1.1.0:** yes.
- **Fix:** that of [OP5](OP5-undelete-showed-private-mail-to-guests.md).
- **Cost:** none.
- **Test:** `TestARestorePutsNoPrivateMailInASharedFolderThatHasTakenItsName`.
