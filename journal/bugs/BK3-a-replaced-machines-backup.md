# BK3: the backup of a replaced machine counted as the newest

**Fixed.**

- **Found by:** an independent test of backups.
- **Showed:** its nightly job exited with 0, and a later restore took that outdated disk.
- **Cause:** backups and the follower each had their own test of a side, and only the follower's looked at `Service`.
- **Fix:** both ask `Node.Filling`. Such a backup ends in `.incomplete`, and exits with 1.
- **Cost:** none.
- **Test:** `TestTheBackupOfAReplacedMachineIsNotTheNewest`.
