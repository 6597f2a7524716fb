# CV4: a late stream revives mail that went to a shared folder and back

**Open.** Rank 2. No fix has been tried.

- **You see:** A message that was expunged is back, and status says OK.
- **When:** A lost disk had moved it to a shared folder and back. It was expunged after the new disk linked, and before the stand-in was read.
- **What to do:** Delete it again.
- **Found by:** [an independent test of the fixes to storage and the merge](../checks/storage-and-merge-fixes-tried.md), on real processes.
- **Cause:** by reading: a trip by way of another account counts only against a deletion with the same `Parting`, which a linked side doesn't set. It is [the root of RD1 to RD4](../agreed-with-the-wrong-disk.md).
- **A lead:** while a stream is unread, give the tombstone the count of meetings from before the loss. The new disk must be told that count. Where a short link had listed the message in both accounts, a wrong guess would delete the copy that its user has kept.
- **Test:** its script in test/known, which is expected to fail.
