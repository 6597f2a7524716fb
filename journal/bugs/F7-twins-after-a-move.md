# F7: after a move, folders of one name no longer merged

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** mail for Work ended up in "Work (conflict)", though nobody had renamed anything.
- **Cause:** a move stamps each folder's name, so that an old disk's rename loses, and that stamp counted as a rename.
- **Fix:** the parcel says which folders were never renamed. `Folder.Mirrored` marks their stamp, which still beats an old disk, but is no rename.
- **Cost:** a new field on disk and on the link. Accounts that an earlier release moved keep their stamps.
- **Test:** `TestFoldersOfOneNameMergeAfterAMove` (test/fleet).
- **Attack:** held. On real processes, folders were renamed or made again between four moves, and then either side's old disk was put back.
