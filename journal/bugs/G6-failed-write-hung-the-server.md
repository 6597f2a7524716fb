# G6: a failed write of the metadata's log could hang the server, in place of stopping it

**Fixed.**

- **Found by:** whoever made [the attack on storage](../checks/attack-storage.md).
- **Showed:** with EIO on the log's writes, and commits that filled a few of its blocks between two syncs, the store never failed, and never synced again. So the process would not have exited, nor systemd started it again. Nothing was acknowledged.
- **Cause:** if no sync is waiting, Pebble reports that by a panic in a later commit, and keeps the lock that all commits need. A step recovers from a panic, as from any bug.
- **Fix:** the file system that Pebble is given stops the store as soon as such a write fails.
- **Cost:** none.
- **Test:** `TestAFailedWriteOfTheLogStopsTheStore` (`store`).
- **Attack:** EIO at each write of a running store, once or for good, ended its process or was survived. None hung it, and the next start had all that was acknowledged.
