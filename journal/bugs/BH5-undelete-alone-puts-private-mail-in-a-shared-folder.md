# BH5: `undelete --alone` puts private mail in a folder that the other side has shared

**Fixed.**

- **Found by:** an independent test of undelete.
- **Promise:** D37, and undelete.md: "A folder that is gone is made again, and shared with nobody."
- **Showed:** a user deletes the private `Staff`, and makes a new one. While the sides are apart they share it on side b. `undelete --alone` on side a puts the old mail there, and the guest reads it once the sides meet. It is the same if the new folder was made on side b too.
- **Cause:** `FolderToReturnTo` in merge/undelete.go takes another folder of that name unless this side knows of a guest. If there is none, `newFolder` derives the id from the name, so the two sides' folders are one, with side b's grant. The fix for OP5 covers neither.
- **In 1.1.0:** yes.
- **Fix:** on a side that can't speak for its peer, mail whose folder is gone goes to `NAME (recovered)`.
- **Cost:** the user renames that folder.
- **Test:** `TestALoneSideUndeletesToNoFolderThatItsPeerMayHaveShared`.
