# OY1: `undelete` and `restore account` showed guests mail that was deleted before the folder was shared

**Fixed.** Rank 2.

- **Found by:** an independent test of the operator's tools. 1.1.0 has it too.
- **Showed:** a user cleared private mail out of a folder, and then shared it. Either command put that mail back there.
- **Cause:** `SharedFolders.Avoid` stepped aside only for another folder of that name.
- **Fix:** it also does if a reader's rights were set after the deletion, or if the backup doesn't have that reader. The mail then goes to `NAME (recovered)`.
- **Cost:** `undelete` also steps aside if a reader's rights were only changed since the deletion. `--into` names the folder itself.
- **Test:** `TestNoMailReturnsToAFolderThatWasSharedAfterItLeft`.
