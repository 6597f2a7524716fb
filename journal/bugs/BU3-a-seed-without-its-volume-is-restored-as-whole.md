# BU3: restoring a seed whose volume is mounted elsewhere deletes all its mail, and exits with 0

**Fixed.**

- **Found by:** an independent check of backups and upgrades, on real processes.
- **Showed:** a seed's disks were put in a machine that mounts the volume at another path. `restore server` took none of that volume's files, deleted them, and exited with 0. That breaks D81 and D63.
- **Cause:** it looked only at the paths of the seeding machine, never compared the files with the records, and then cleared the seed from this machine's volumes.
- **Fix:** it looks on this machine's volumes too, and counts the messages that have no file. If there are any, it keeps the seed, names the folders that it didn't find, and exits with 1.
- **Test:** `TestASeedIsRestoredFromVolumesThatAreMountedElsewhere`, `TestASeedEndsThoughTheSurvivorHasLostAFile`.
