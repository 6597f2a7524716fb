# D83: a backup that was put in place by hand was trusted

**Fixed.**

- **Found by:** [the attack on the stream](../checks/attack-the-stream.md#damage-inside-a-restored-body).
- **Showed:** a backup with one bit flipped was copied to the data folder with `cp`. Status said that the pair had caught up, with that message sound on one disk only.
- **Cause:** catching up reads no body, and relies on `restore server` to have checked each file.
- **Fix:** a server that starts on a backup which no restore has marked as its work reads every body, at full speed, while it serves. `caught_up` is false and `checking` is true until that has ended, and the damage is repaired or known to be lost. A file in the data folder keeps that across a restart.
- **Not chosen:** refusing to start, as a backup is a data folder and operators treat it as one; and checking the manifest before serving, which would keep 40 TB down for half a day.
- **Left:** a file system's snapshot is not known to be a copy, so damage in one is found as on any disk, by a reader or the scrub. A restart begins the reading again.
- **Test:** `TestABackupPlacedByHandIsReadBeforeItCountsAsSafe` (`cmd/twinbox`).
