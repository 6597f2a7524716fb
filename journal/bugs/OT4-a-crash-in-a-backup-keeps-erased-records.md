# OT4: a crash in a backup keeps erased subjects on disk, and status says that the erasure has ended

**Open.** Rank 2. No fix has been tried.

- **You see:** An erased account's subjects stay in the data folder's `checkpoint`.
- **When:** That side crashed during a backup.
- **What to do:** Back that side up again.
- **Found by:** an independent test of the operator's tools.
- **Cause:** `Backup` (node/backup.go) removes the checkpoint in a `defer`, or else the next backup does. No start or scour does.
- **A lead:** remove `checkpoint` at the start too.
- **Test:** its script in test/known, which is expected to fail.
