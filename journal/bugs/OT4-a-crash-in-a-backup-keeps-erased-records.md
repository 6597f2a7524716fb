# OT4: a crash in a backup kept erased subjects on disk, and status said that the erasure had ended

**Fixed.**

- **Found by:** an independent test of the operator's tools.
- **Showed:** an erased account's subjects stayed in the data folder's `checkpoint`, until the next backup.
- **Cause:** only a backup removed that folder.
- **Fix:** each start does. And the note of a pending erasure stays while `meta-damaged`, which no scour rewrites, is in the data folder.
- **Test:** `TestAStartRemovesTheCheckpointOfABackupThatBrokeOff`. The note for `meta-damaged` has none.
