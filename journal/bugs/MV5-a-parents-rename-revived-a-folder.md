# MV5: a parent's RENAME revived a folder that the other side had deleted

**Fixed.**

- **Found by:** an independent attack on the new rules for moves and renames, on real processes. No release had it.
- **Showed:** apart, b deleted Projects/Old, and a renamed Projects. The folder came back. So did one that both had renamed alike, and b had then deleted by way of Trash.
- **Cause:** K280's fix counted a RENAME for each child, and compared only with the name at the DELETE.
- **Fix:** only a RENAME that names the folder counts. Nor does it if it ends at the name that the deleting side's last RENAME had taken away.
- **Left:** a name that the deleting side had used before that one saves the folder.
- **Test:** `TestAParentsRenameSavesNoFolderFromADelete`, and `TestADeleteSparesAFolderThatTheOtherSideHasRenamed`.
