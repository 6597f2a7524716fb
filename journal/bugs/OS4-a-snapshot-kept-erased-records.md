# OS4: an erased account's records stayed in the tables, though the log said that they were gone

**Fixed.** Rank 2. Found by a review of 43dbbf6a.

- **Showed:** an account was erased while a follower read a base over a slow line. The scour ended, and the account's Sieve script was still in a table.
- **Cause:** a compaction keeps what an open snapshot can see, and the scour's mark kept it from running again.
- **Fix:** the scour [waits for older snapshots, and rewrites the tables that they had pinned](../erasure-remains.md).
- **Test:** `TestAScourEndsOnlyOnceNoSnapshotOrManifestKeepsWhatWasDeleted`.
