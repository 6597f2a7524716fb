# K285: a late disk's RENAME is dropped if the account has moved away and back

**Open.** Rank 2. No fix has been tried.

- **You see:** A folder has its old name again, and status says OK.
- **When:** It was renamed on a lost disk, which turned up after the account had moved away and back.
- **What to do:** Rename it again.
- **Found by:** a trial of the journal's suspected bugs on real processes.
- **Cause:** the disk's mail and its deletions of mail count, and its RENAME doesn't. That was not traced.
- **A lead:** none yet: trace what a hand-over does with the folders of an account that has come back.
- **Test:** its script in test/known, which is expected to fail.
