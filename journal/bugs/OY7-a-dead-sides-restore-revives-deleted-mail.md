# OY7: restoring a dead side brings back mail whose restored copy was deleted

**Partly fixed.** What is left has rank 2.

- **You see:** A message that its user has deleted is back.
- **When:** It was brought back from a dead side's backup, and deleted. The account moved to another pair and back, and that backup was then restored as a server.
- **What to do:** Delete it again.
- **Found by:** an independent test of the operator's tools.
- **Showed:** side b died with mail that a lacked. `restore account --alone` brought it back, and its user deleted some. After `restore server` on b's replacement, that was in INBOX again.
- **Cause:** `dropRestored` looked only at live copies. [T11](T11-a-better-disk-doubled-restored-mail.md) chose that, as an operator who takes a restore back left the same records as a user who deletes.
- **Fix:** the operator now has `restore account --undo`, whose tombstones take nothing. Any other deletion of the last restored copy deletes an original that is new to that side, which is then kept as deleted mail. One that a client has filed since the restore stays.
- **Wrong guess:** that a copy which went by way of Trash needs the list of its folders, as it may have stood beside its original. If it had, the original would not be new to that side.
- **Left:** a move to another pair carries too little of a tombstone for this, and the side that meets the original needs this release.
- **Test:** `TestDeletingRestoredMailDeletesAnOriginalThatTurnsUp`, `TestUndoingARestoreSparesAnOriginalThatTurnsUp`, `TestARestoreIsTakenBackWhereverItsMailIs`.
- **Still open:** after an account's move, a restored side revives deleted mail, as [a trial of the known faults](../checks/known-faults-tried.md) has shown. The cause, by the manual and the journal: a move carries too little of a tombstone to say which original a restored copy stood for. A lead: carry that in the move. Its script in test/known is expected to fail.
