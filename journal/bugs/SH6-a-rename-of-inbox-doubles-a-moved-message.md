# SH6: on a linked pair, a RENAME of INBOX doubles a message that is being moved to a shared folder

**Open.** Rank 3. No fix has been tried.

- **You see:** A message is in a shared folder, and in the renamed INBOX too.
- **When:** It is moved on one side just as INBOX is renamed on the other.
- **What to do:** Delete one copy.
- **Found by:** [an independent test of shared folders](../checks/shared-folders-and-sieve-under-faults.md).
- **Cause:** `renameInbox` (internal/core/merge/folders.go) moves mail without asking `Claimed` or `Contested`, as `Session.Move` does. That move then rescues the message from the handoff's tombstone.
- **A lead:** have a RENAME of INBOX wait while the peer holds any claim in that folder.
- **Test:** its script in test/known, which is expected to fail.
