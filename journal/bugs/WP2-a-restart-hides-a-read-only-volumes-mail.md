# WP2: a volume that had turned read-only was served until the next start, and then counted as gone

**Fixed.**

- **Found by:** an independent test of the write path and storage.
- **Showed:** after a restart every FETCH of its mail got BYE, and status said that it "has gone".
- **Cause:** its lock was opened for writing, and `EROFS` passed for a dead disk. A start also synced its folders, and stopped if that failed.
- **Fix:** a read-only volume gets a shared lock. Any change that a start can do without only makes the volume suspect, and the usual probe finds it unwritable.
- **Test:** `TestAReadOnlyVolumeIsReadAfterAStart`.
