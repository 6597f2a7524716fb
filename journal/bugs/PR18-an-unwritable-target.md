# PR18: a target that can't be written was blamed on another backup

**Fixed.**

- **Found by:** an independent test of backups.
- **Showed:** `another backup to DIR is running`, on a read-only mount.
- **Cause:** every error of the lock got that sentence, in two places.
- **Fix:** `target.LockFolder` says it only if the lock is held.
- **Cost:** none.
- **Test:** `TestABackupSaysWhyItCannotLockItsFolder`.
