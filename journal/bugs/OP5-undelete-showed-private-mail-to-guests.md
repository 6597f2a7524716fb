# OP5: `undelete` put private mail in a shared folder

**Fixed.**

- **Found by:** an independent test of the operator's commands.
- **Showed:** a guest read a deleted folder's mail, as a shared folder had taken its name.
- **Cause:** mail whose folder was gone went to whichever had the name.
- **Fix:** it goes to `NAME (recovered)` if that is another folder, with guests. This is decided inside the change. `restore account` had the same flaw, and uses the same rule.
- **Cost:** none.
- **Test:** `TestUndeletePutsNoPrivateMailInASharedFolderThatHasTakenItsName`, and its like for a restore.
- **Left:** `restore account` decides as it begins, and so misses a folder that takes the name while it runs. `quarantine release` goes by the folder's identity.
