# OY7: restoring a dead side brings back mail whose restored copy was deleted

**Fixed.**

- **Found by:** an independent test of the operator's tools.
- **Showed:** side b died with mail that a lacked. `restore account --alone` brought it back, and its user deleted some. After `restore server` on b's replacement, that was in INBOX again.
- **Cause:** `dropRestored` looked only at live copies. [T11](T11-a-better-disk-doubled-restored-mail.md) chose that, as an operator who takes a restore back left the same records as a user who deletes.
- **Fix:** the operator now has `restore account --undo`, whose tombstones take nothing. Any other deletion of the last restored copy deletes an original that is new to that side, which is then kept as deleted mail. One that a client has filed since the restore stays.
- **Wrong guess:** that a copy which went by way of Trash needs the list of its folders, as it may have stood beside its original. If it had, the original would not be new to that side.
- **Left:** a move to another pair carries too little of a tombstone for this, and the side that meets the original needs this release.
- **Test:** `TestDeletingRestoredMailDeletesAnOriginalThatTurnsUp`, `TestUndoingARestoreSparesAnOriginalThatTurnsUp`, `TestARestoreIsTakenBackWhereverItsMailIs`.
