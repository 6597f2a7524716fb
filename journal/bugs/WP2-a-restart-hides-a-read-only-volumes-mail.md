# WP2: a volume that has turned read-only is served until the next start, and then counts as gone

**Open.** Rank 3. No fix has been tried.

- **You see:** Status says that a mounted volume "has gone", and its mail isn't read.
- **When:** It turned read-only, and the side has restarted.
- **What to do:** Repair it, and mount it writable within `volume_grace`.
- **Found by:** an independent test of the write path and storage.
- **Cause:** `Set.lock` (volume/mount.go) opens the lock file for writing, `hasFailed` takes `EROFS` for a dead disk, and `goOnWithout` makes it missing.
- **A lead:** on `EROFS` lock it through a read-only descriptor, and start with it as unwritable.
- **Test:** its script in test/known, which is expected to fail.
