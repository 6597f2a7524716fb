# D72: a restore trusted a volume's files by name

**Fixed.** It was never released.

- **Found by:** the test of [volumes](../volumes.md).
- **Showed:** both data folders were lost, and of the files on the volumes one was cut short and one partly zeroed, as in an older copy. `restore server` succeeded, and 11 of 80 messages were lost, though the backup had them.
- **Cause:** it left out every file whose name was on a volume.
- **Fix:** it leaves one out only if its checksum is the backup's, and otherwise replaces it where it lies. That reads those files once more.
- **Test:** `TestARestoreReplacesAVolumesDamagedFiles` (`cmd/twinbox`).
