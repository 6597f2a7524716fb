# K290: an import puts private mail in a folder that is shared here

**Fixed.**

- **Found by:** [a check of imports](../checks/gaps-and-imports-1.2.md), shown again with Dovecot as the source.
- **Showed:** `Team` was private at the source, and shared here. The import exited with 0, and the guest read its mail. That breaks D33.
- **Cause:** an import carried the source's rights, but never compared the folder's own guests with them.
- **Fix:** each batch names the source's readers, and the change that files it goes by [the one rule](../putting-mail-back.md). A note says where the mail went.
- **Cost:** one GETACL for each folder that has news. Diverted mail has new UIDs, and its folder then counts as in use here.
- **Test:** `TestAnImportBringsNoMailToAGuestWhomTheSourceLacks`, `TestAGuestWhomTheSourceHasShutOutGetsNoNewMail`, `TestAnImportPutsNoPrivateMailInAFolderThatIsSharedHere`.
