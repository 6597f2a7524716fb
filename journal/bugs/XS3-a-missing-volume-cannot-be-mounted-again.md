# XS3: a missing volume could not be mounted again

**Fixed.**

- **Found by:** an independent test of what is assumed of etcd, systemd and Linux.
- **Showed:** after a file system had shut down, status said to mount it, and `umount` said that it was busy.
- **Cause:** its lock stayed open. Behind that lay a second bug: a volume that came back without one of its files stayed missing, as the gate answered "away" for that file.
- **Fix:** a missing volume is unlocked. While one is being taken back, the gate goes by its label, and not by its state.
- **Test:** `TestAMissingVolumeIsNotKeptLocked`, `TestAVolumeThatHasLostAFileIsTakenBack`.
