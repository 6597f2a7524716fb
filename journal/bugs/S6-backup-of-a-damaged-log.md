# S6: a backup of a damaged log "was sound", and half of it was restored with exit 0

**Fixed.**

- **Found by:** the review of 101206c.
- **Showed:** 9 messages of 20 came back, and every command had exited with 0.
- **Cause:** nothing read the live log, and `restore account` compared no file with the backup's manifest.
- **Fix:** the check before a backup reads the log, and replaces a damaged one by a flush. The checkpoint is then opened, and must have an unbroken history up to the server's position. `restore account` checks the files of the metadata that have no checksums of their own to fail on.
- **Cost:** each backup reads the logs twice more.
- **Test:** the tests marked `Bug S6` (two), `TestVerifyMendsWhatTheNextStartWouldFindDamaged`.
- **Attack:** a body that had rotted unnoticed was still copied with exit 0. The server now checks the bodies in each file that it sends, and notes any damage, so the next backup has the peer's copy.
  That costs one more reading of new mail. Files that an earlier release copied are checked only by `--check`. `TestABackupOfABody...`.
- **A second attack:** a damaged label was copied with exit 0, and the restored server refused to start until that file was deleted. A backup now gets a label of its own (`TestABackupDoesNotCopyADamagedLabel`). A third reader found nothing wrong with that.
