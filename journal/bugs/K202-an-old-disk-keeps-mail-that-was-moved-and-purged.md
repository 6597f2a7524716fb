# K202: a restored side keeps mail that was moved to another account and purged

**Open.** Rank 2. No fix has been tried.

- **You see:** `undelete` brings back a purged message, in the account that first had it.
- **When:** A side was restored from a backup from before the move, and the move's tombstone had expired. With `retry_window` at its default, it held.
- **What to do:** Read `--dry-run` before you undelete.
- **Found by:** [a trial of the known faults](../checks/known-faults-tried.md), on real processes.
- **Cause:** by the manual and the journal: the purge's note is in the other account, so the rebuild keeps the message as deleted mail.
- **A lead:** let a purge leave its note in the accounts that the message came from, or look for it by the body.
- **Test:** its script in test/known, which is expected to fail.
