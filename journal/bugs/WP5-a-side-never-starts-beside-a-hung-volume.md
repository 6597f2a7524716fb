# WP5: a side never starts beside a volume that hangs

**Open.** Rank 2. No fix has been tried.

- **You see:** A side opens no port, and logs no reason.
- **When:** One of its volumes hangs as it starts.
- **What to do:** Unmount that volume, and start the side again.
- **Found by:** an independent test of the write path and storage.
- **Cause:** `Set.lock` (volume/mount.go) calls Pebble's `Lock`, which holds one mutex for the whole process while it opens the file. The call is given up after a minute, but keeps the mutex, and `pebble.Open` waits for it with no limit.
- **A lead:** lock volumes with a `flock` of our own. By reading, `ring.PutBack` also writes to volumes with no limit on the wait.
- **Test:** its script in test/known, which is expected to fail.
